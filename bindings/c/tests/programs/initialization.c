// Gets SIGTERM before its open if it can remove the file that its argument names.
#include <signal.h>
#include <stdio.h>
#include <tuplelog.h>

int main(int argument_count, char **arguments) {
  if (argument_count > 1 && remove(arguments[1]) == 0) raise(SIGTERM);
  tuplelog_process *process;
  if (tuplelog_open(NULL, &process)) return 1;
  const int status = tuplelog_finish(process);
  tuplelog_close(process);
  return status;
}
