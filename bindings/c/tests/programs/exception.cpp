// A worker whose further handle is closed by the same exception in two executions.
#include <sys/stat.h>
#include <tuplelog.h>

#include <cstdlib>
#include <memory>

static void compute_tile() {
  tuplelog_options options = {nullptr, nullptr, "tile", 0};
  tuplelog_process *tile;
  if (tuplelog_open(&options, &tile)) std::abort();
  std::unique_ptr<tuplelog_process, void (*)(tuplelog_process *)> owner(tile, tuplelog_close);
  if (!mkdir("first-failure", 0700) || !mkdir("second-failure", 0700)) throw std::bad_alloc();
  tuplelog_field fields[] = {tuplelog_str("result")};
  if (tuplelog_put(tile, TUPLELOG_FIELDS(fields)) || tuplelog_finish(tile)) std::abort();
}

int main() {
  tuplelog_process *process;
  if (tuplelog_open(nullptr, &process)) return 1;
  try {
    compute_tile();
  } catch (const std::bad_alloc &) {
  }
  int status = tuplelog_finish(process);
  tuplelog_close(process);
  return status;
}
