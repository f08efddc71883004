// Workers with streams and external processes, and workers that call `tuplelog_finish` while they fail.
#include <tuplelog.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>

#define EXPECT(condition) \
  ((condition) ? (void)0 : (std::fprintf(stderr, "%s: %s\n", #condition, tuplelog_last_error()), std::abort()))

static tuplelog_process *process;
static volatile std::sig_atomic_t is_stopping;

static void put_result(tuplelog_process *stream) {
  tuplelog_field fields[] = {tuplelog_str("result"), tuplelog_int(tuplelog_stream_index(stream))};
  EXPECT(!tuplelog_put(stream, TUPLELOG_FIELDS(fields)));
}

// Stream 1 closes its handle in the first incarnation, after its put.
static void run_stream(int index) {
  tuplelog_process *stream;
  EXPECT(!tuplelog_open_stream(nullptr, index, &stream) && tuplelog_stream_count(stream) == 2);
  EXPECT(!tuplelog_complete_restore(stream));
  put_result(stream);
  if (index == 0 || std::remove("fail-once")) tuplelog_finish(stream);
  tuplelog_close(stream);
}

static void run_parent(const char *program) {
  tuplelog_options options = {nullptr, nullptr, "other", 0};
  tuplelog_process *other;
  // A refused open fails the start that makes it.
  if (!std::remove("refuse-once")) {
    EXPECT(tuplelog_open(&options, &other) == TUPLELOG_STATUS_CONFIGURATION);
  }
  EXPECT(!tuplelog_open_external(&options, &other) && !tuplelog_checkpoint(other, "x", 1, true));
  tuplelog_close(other);
  EXPECT(!tuplelog_open_read_only(&options, 0, true, &other));
  EXPECT(tuplelog_restored_checkpoint(other, nullptr) && !tuplelog_finish(other));
  tuplelog_close(other);

  const char *command[] = {program, "threads"};
  EXPECT(!tuplelog_open(nullptr, &process));
  EXPECT(!tuplelog_spawn_with_streams(process, "pair", command, 2, 2) && !tuplelog_finish(process));
}

static void finish_process() { tuplelog_finish(process); }

struct Finisher {
  ~Finisher() { finish_process(); }
};

static void run_failing_worker(const std::string &failure) {
  EXPECT(!tuplelog_open(nullptr, &process));
  Finisher finisher;
  if (tuplelog_restored_checkpoint(process, nullptr)) return put_result(process);
  if (failure == "signal") std::signal(SIGTERM, [](int) { is_stopping = true; });
  EXPECT(!tuplelog_checkpoint(process, "x", 1, true));
  if (failure == "signal") return EXPECT(!std::raise(SIGTERM) && is_stopping);
  if (failure == "exception") throw std::bad_alloc();
  std::atexit(finish_process);
  std::exit(1);
}

int main(int, char **arguments) {
  const std::string name = arguments[1];
  if (name == "parent") {
    run_parent(arguments[0]);
  } else if (name == "threads") {
    std::thread thread(run_stream, 1);
    run_stream(0);
    thread.join();
  } else {
    try {
      run_failing_worker(name);
    } catch (const std::bad_alloc &) {
    }
  }
  tuplelog_close(process);
}
