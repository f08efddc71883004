// Prints, waits for the tuple ("continue"), prints, checkpoints and is killed.
#include <assert.h>
#include <signal.h>
#include <stdio.h>
#include <tuplelog.h>

int main(void) {
  puts("started");
  fflush(stdout);
  tuplelog_process *process;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  if (!tuplelog_restored_checkpoint(process, NULL)) {
    tuplelog_field fields[] = {tuplelog_str("continue")};
    tuplelog_matches matches;
    puts("waiting");
    assert(tuplelog_take(process, TUPLELOG_FIELDS(fields), 600, &matches) == TUPLELOG_STATUS_OK);
    printf("before the checkpoint");
    assert(tuplelog_checkpoint(process, "1", 1, true) == TUPLELOG_STATUS_OK);
    raise(SIGKILL);
  }
  assert(tuplelog_finish(process) == TUPLELOG_STATUS_OK);
  tuplelog_close(process);
  return 0;
}
