// Makes calls in the destructor of a thread-local object. The thread constructs it after a call that
// needs no runtime, and before one that does.
#include <tuplelog.h>

#include <cstdlib>
#include <thread>

static tuplelog_process *process;

static void put_tuple() {
  tuplelog_field fields[] = {tuplelog_str("result")};
  if (tuplelog_put(process, TUPLELOG_FIELDS(fields))) std::abort();
}

struct Worker {
  ~Worker() { put_tuple(); }
};

int main() {
  if (tuplelog_open(NULL, &process)) return 1;
  std::thread([] {
    if (tuplelog_add_variable(process, "step", tuplelog_int(1))) std::abort();
    thread_local Worker worker;
    put_tuple();
  }).join();
  tuplelog_close(process);
}
