// Saves a checkpoint without waiting and sleeps. The next incarnation finishes only if it restores that.
#include <assert.h>
#include <string.h>
#include <tuplelog.h>
#include <unistd.h>

int main(void) {
  tuplelog_process *process;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  size_t length;
  const void *checkpoint = tuplelog_restored_checkpoint(process, &length);
  if (!checkpoint) {
    assert(tuplelog_checkpoint(process, "state", 5, false) == TUPLELOG_STATUS_OK);
    sleep(100);
  }
  assert(length == 5 && memcmp(checkpoint, "state", 5) == 0);
  assert(tuplelog_finish(process) == TUPLELOG_STATUS_OK);
  tuplelog_close(process);
  return 0;
}
