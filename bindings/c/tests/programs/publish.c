// Publishes its first argument as the file of its second one, and exits without `finish`.
#include <assert.h>
#include <stdio.h>
#include <tuplelog.h>

int main(int argument_count, char **arguments) {
  assert(argument_count == 3);
  tuplelog_process *process;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  const char *staging_path;
  assert(tuplelog_create_staging_path(process, NULL, &staging_path) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  assert(staging_path == NULL);
  assert(tuplelog_create_staging_path(process, arguments[2], &staging_path) == TUPLELOG_STATUS_OK);
  FILE *file = fopen(staging_path, "w");
  assert(fprintf(file, "%s\n", arguments[1]) > 0 && fclose(file) == 0);
  assert(tuplelog_publish(process, arguments[2]) == TUPLELOG_STATUS_OK);
  tuplelog_close(process);
  return 0;
}
