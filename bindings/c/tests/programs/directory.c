// Restores the directory "state", saves it again with one more file, and suspends.
#include <assert.h>
#include <stdio.h>
#include <tuplelog.h>

int main(void) {
  tuplelog_process *process;
  bool is_restored;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  assert(tuplelog_restore_directory(process, NULL, &is_restored) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  assert(tuplelog_restore_directory(process, "state", &is_restored) == TUPLELOG_STATUS_OK);
  assert(is_restored);
  FILE *file = fopen("state/added", "w");
  assert(tuplelog_checkpoint_directory(process, "state", false) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  assert(fputs("text\n", file) >= 0 && fclose(file) == 0);
  assert(tuplelog_checkpoint_directory(process, "state", true) == TUPLELOG_STATUS_OK);
  return 100 + tuplelog_suspend_directory(process, "state");
}
