// Gets SIGTERM before its open if it can remove the file that its argument names. Without an argument,
// it exits without an open.
#include <signal.h>
#include <stdio.h>
#include <tuplelog.h>

int main(int argument_count, char **arguments) {
  if (argument_count < 2) return 0;
  if (remove(arguments[1]) == 0) raise(SIGTERM);
  tuplelog_process *process;
  if (tuplelog_open(NULL, &process)) return 1;
  puts("opened");
  const int status = tuplelog_finish(process);
  tuplelog_close(process);
  return status;
}
