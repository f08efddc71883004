// Prints the microseconds of each checkpoint. `measure_checkpoints.py` describes the arguments.
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <tuplelog.h>
#include <unistd.h>

static long get_microseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int argument_count, char **arguments) {
  assert(argument_count == 6);
  const char *kind = arguments[1], *path = arguments[5];
  const uint64_t element_count = strtoull(arguments[2], NULL, 10);
  const size_t length = element_count * sizeof(double);
  double *elements = malloc(length);
  memset(elements, 1, length);
  tuplelog_process *process;
  assert(!tuplelog_open(NULL, &process));
  for (int round = atoi(arguments[3]); round > 0; round--) {
    usleep(atoi(arguments[4]));
    const long start = get_microseconds();
    if (!strcmp(kind, "bytes")) {
      assert(!tuplelog_checkpoint(process, elements, length, false));
    } else if (!strcmp(kind, "variables")) {
      assert(!tuplelog_add_variable(process, "elements",
                                    tuplelog_array(TUPLELOG_ELEMENT_FLOAT64, TUPLELOG_ORDER_ROW_MAJOR,
                                                   &element_count, 1, elements)));
      assert(!tuplelog_checkpoint_variables(process, false));
    } else {
      assert(!tuplelog_checkpoint_file(process, path, false));
    }
    printf("%ld\n", get_microseconds() - start);
    fflush(stdout);
  }
  return tuplelog_finish(process);
}
