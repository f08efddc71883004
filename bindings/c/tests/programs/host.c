// Uses the client from a program that has settings and a life cycle of its own. It runs the case that
// its argument names.
#define _GNU_SOURCE
#include <fenv.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <tuplelog.h>
#include <unistd.h>

#define EXPECT(condition) expect_true(condition, #condition)

#ifdef HAS_THREAD_LOCAL_DATA
__thread volatile char work_array[8 << 20];
#endif
static tuplelog_process *process;

static void expect_true(bool condition, const char *description) {
  if (condition) return;
  fprintf(stderr, "failed: %s; last error: %s\n", description, tuplelog_last_error());
  _exit(1);
}

static void start_exchange(void) {
  tuplelog_field fields[] = {tuplelog_str("halo"), tuplelog_int(1)};
  tuplelog_tuple tuple = {TUPLELOG_FIELDS(fields)};
  EXPECT(!tuplelog_start_exchange(process, &tuple, 1, &tuple, 1));
}

static void wait_exchange(void) {
  tuplelog_matches matches;
  EXPECT(!tuplelog_wait_exchange(process, &matches));
  tuplelog_free_matches(&matches);
}

static void test_float_traps(void) {
  feclearexcept(FE_ALL_EXCEPT);
  fesetround(FE_UPWARD);
  feenableexcept(FE_ALL_EXCEPT);
  int traps = fegetexcept();
  EXPECT(!tuplelog_open(NULL, &process));
  start_exchange();
  wait_exchange();
  EXPECT(!tuplelog_checkpoint(process, "state", 5, true));
  tuplelog_is_checkpoint_due(process);
  EXPECT(fegetexcept() == traps && fegetround() == FE_UPWARD && !fetestexcept(FE_ALL_EXCEPT));
  fesetenv(FE_DFL_ENV);
}

static void test_blocked_signal(void) {
  sigset_t signals;
  EXPECT(!tuplelog_open(NULL, &process));
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  sigset_t previous_signals;
  sigprocmask(SIG_BLOCK, &signals, &previous_signals);
  EXPECT(!sigismember(&previous_signals, SIGUSR1));
  kill(getpid(), SIGUSR1);
  // The close waits for the thread of the client, which by then has handled any signal that it got.
  tuplelog_close(process);
  process = NULL;
  EXPECT(!sigpending(&signals) && sigismember(&signals, SIGUSR1));
}

// The thread of the client uploads a checkpoint and puts a tuple, while this one is in no call.
static void test_background_work(void) {
  static char state[1 << 20];
  EXPECT(!tuplelog_open(NULL, &process));
  EXPECT(!tuplelog_checkpoint(process, state, sizeof state, false));
  tuplelog_field fields[] = {tuplelog_str("large"), tuplelog_bytes(state, sizeof state)};
  tuplelog_tuple tuple = {TUPLELOG_FIELDS(fields)};
  EXPECT(!tuplelog_start_exchange(process, &tuple, 1, NULL, 0));
  EXPECT(getchar() == EOF);
  wait_exchange();
}

static void fork_and_wait(void) {
  int status;
  pid_t child = fork();
  if (child == 0) _exit(0);
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
}

static void finish_at_exit(void) {
  EXPECT(tuplelog_checkpoint_variables(process, true) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  EXPECT(strstr(tuplelog_last_error(), "no variable"));
  fork_and_wait();
  EXPECT(!tuplelog_finish(process));
  tuplelog_close(process);
}

static void test_exit_handler(void) {
  EXPECT(!tuplelog_open(NULL, &process));
  EXPECT(tuplelog_finish(NULL) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  fork_and_wait();
  atexit(finish_at_exit);
  exit(0);
}

static void test_refused_checkpoint(void) {
  tuplelog_matches matches;
  EXPECT(!tuplelog_open(NULL, &process));
  start_exchange();
  EXPECT(!tuplelog_add_variable(process, "step", tuplelog_int(1)));
  EXPECT(tuplelog_checkpoint_variables(process, true) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  EXPECT(tuplelog_suspend_variables(process) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  wait_exchange();
  EXPECT(!tuplelog_add_variable(process, "halo", tuplelog_int(2)));
  EXPECT(!tuplelog_checkpoint_variables(process, true));
  tuplelog_close(process);
  EXPECT(!tuplelog_open(NULL, &process));
  EXPECT(!tuplelog_restore_variable(process, "step", TUPLELOG_TYPE_INT, &matches));
  tuplelog_free_matches(&matches);
}

static void expect_variable(const char *name, int64_t expected) {
  tuplelog_matches matches;
  EXPECT(!tuplelog_restore_variable(process, name, TUPLELOG_TYPE_INT, &matches));
  EXPECT(matches.tuples[0].fields[0].integer == expected);
  tuplelog_free_matches(&matches);
}

static void test_replaced_variable(void) {
  EXPECT(!tuplelog_open(NULL, &process));
  start_exchange();
  EXPECT(!tuplelog_add_variable(process, "step", tuplelog_int(1)));
  EXPECT(!tuplelog_add_variable(process, "seed", tuplelog_int(2)));
  EXPECT(!tuplelog_add_variable(process, "total", tuplelog_str("unknown")));
  EXPECT(tuplelog_checkpoint_variables(process, true) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  wait_exchange();
  EXPECT(!tuplelog_add_variable(process, "halo", tuplelog_int(3)));
  EXPECT(!tuplelog_add_variable(process, "step", tuplelog_int(4)));
  EXPECT(!tuplelog_add_variable(process, "total", tuplelog_int(5)));
  EXPECT(tuplelog_add_variable(process, "step", tuplelog_int(6)));
  EXPECT(!tuplelog_checkpoint_variables(process, true));
  tuplelog_close(process);
  EXPECT(!tuplelog_open(NULL, &process));
  expect_variable("seed", 2);
  expect_variable("halo", 3);
  expect_variable("step", 4);
  expect_variable("total", 5);
}

static void close_at_exit(void) { tuplelog_close(process); }

static void suspend_with_restart_file(void) {
  const char *path;
  EXPECT(!tuplelog_open(NULL, &process) && !tuplelog_restart_path(process, &path));
  EXPECT(!fclose(fopen(path, "w")));
  EXPECT(!tuplelog_suspend_file(process, path));
}

int main(int argument_count, char **arguments) {
  EXPECT(argument_count == 2);
  if (!strcmp(arguments[1], "float-traps")) {
    test_float_traps();
  } else if (!strcmp(arguments[1], "blocked-signal")) {
    test_blocked_signal();
  } else if (!strcmp(arguments[1], "background-work")) {
    test_background_work();
  } else if (!strcmp(arguments[1], "exit-handler")) {
    test_exit_handler();
  } else if (!strcmp(arguments[1], "refused-checkpoint")) {
    test_refused_checkpoint();
  } else if (!strcmp(arguments[1], "replaced-variable")) {
    test_replaced_variable();
  } else {
    if (!strcmp(arguments[1], "suspend-and-close")) atexit(close_at_exit);
    suspend_with_restart_file();
  }
  tuplelog_close(process);
  return 0;
}
