// Runs the case that its argument names, as group.f90 and group.py do. In collectives it is rank 0.
#include <assert.h>
#include <stdio.h>
#include <string.h>
#include <tuplelog.h>

#define EXPECT_OK(call) assert((call) == TUPLELOG_STATUS_OK)
#define EXPECT_INVALID(call) assert((call) == TUPLELOG_STATUS_INVALID_ARGUMENT)

static const uint64_t shape[] = {2, 3};
static const float grid[2][3] = {{1, 2, 3}, {4, 5, 6}};

static tuplelog_field view_grid(void) {
  return tuplelog_array(TUPLELOG_ELEMENT_FLOAT32, TUPLELOG_ORDER_ROW_MAJOR, shape, 2, grid);
}

static void expect_ints(tuplelog_matches *matches, size_t count, int64_t first) {
  assert(matches->tuple_count == count);
  for (size_t i = 0; i < count; i++) assert(matches->tuples[i].fields[0].integer == first++);
  tuplelog_free_matches(matches);
}

static void run_collectives(tuplelog_process *process) {
  const char *const names[] = {"c", "fortran", "python", "rust"};
  const tuplelog_group group = {"languages", NULL, names, 4};
  const tuplelog_field ignored = tuplelog_wildcard(TUPLELOG_TYPE_ANY), halo = tuplelog_str("c");
  const tuplelog_tuple tuple = {&halo, 1};
  const double parts[] = {1, 0.5};
  double sums[2];
  tuplelog_matches matches;
  assert(tuplelog_get_group_rank(process, &group) == 0);
  EXPECT_INVALID(tuplelog_broadcast(process, ignored, -1, &group, &matches));
  EXPECT_OK(tuplelog_start_exchange(process, &tuple, 1, &tuple, 1));
  EXPECT_INVALID(tuplelog_barrier(process, &group));
  EXPECT_OK(tuplelog_wait_exchange(process, &matches));
  assert(strcmp(matches.tuples[0].fields[0].data, "c") == 0);
  tuplelog_free_matches(&matches);

  EXPECT_OK(tuplelog_broadcast(process, view_grid(), 0, &group, &matches));
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_broadcast(process, ignored, 1, &group, &matches));
  expect_ints(&matches, 1, 42);
  EXPECT_OK(tuplelog_scatter(process, NULL, 0, 1, &group, &matches));
  expect_ints(&matches, 1, 10);
  EXPECT_OK(tuplelog_gather(process, tuplelog_int(10), 1, &group, &matches));
  expect_ints(&matches, 0, 0);
  EXPECT_OK(tuplelog_allgather(process, tuplelog_int(10), &group, &matches));
  expect_ints(&matches, 4, 10);
  EXPECT_OK(tuplelog_allreduce(process, tuplelog_int(10), TUPLELOG_OPERATION_MAX, &group, &matches));
  expect_ints(&matches, 1, 13);
  const tuplelog_field array =
      tuplelog_array(TUPLELOG_ELEMENT_FLOAT64, TUPLELOG_ORDER_ROW_MAJOR, shape, 1, parts);
  EXPECT_OK(tuplelog_allreduce(process, array, TUPLELOG_OPERATION_SUM, &group, &matches));
  EXPECT_OK(tuplelog_copy_array(matches.tuples[0].fields, TUPLELOG_ELEMENT_FLOAT64,
                                TUPLELOG_ORDER_ROW_MAJOR, shape, 1, sums));
  assert(sums[0] == 4 && sums[1] == 2);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_barrier(process, &group));
  const tuplelog_field values[] = {tuplelog_int(0), tuplelog_int(10), tuplelog_int(20),
                                   tuplelog_int(30)};
  EXPECT_OK(tuplelog_alltoall(process, TUPLELOG_FIELDS(values), &group, &matches));
  expect_ints(&matches, 4, 0);
  EXPECT_OK(tuplelog_reduce(process, tuplelog_int(2), TUPLELOG_OPERATION_SUM, 1, &group, &matches));
  expect_ints(&matches, 0, 0);
  EXPECT_OK(tuplelog_minloc(process, tuplelog_int(10), &group, &matches));
  assert(matches.tuples[0].fields[0].integer == 10 && matches.tuples[1].fields[0].integer == 0);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_maxloc(process, tuplelog_int(10), &group, &matches));
  assert(matches.tuples[0].fields[0].integer == 13 && matches.tuples[1].fields[0].integer == 3);
  tuplelog_free_matches(&matches);
}

static void check_and_store_variables(tuplelog_process *process) {
  float restored[2][3];
  tuplelog_matches matches;
  EXPECT_INVALID(tuplelog_restore_variable(process, "step", TUPLELOG_TYPE_STR, &matches));
  EXPECT_INVALID(tuplelog_checkpoint_variables(process, true));
  EXPECT_OK(tuplelog_restore_variable(process, "grid", TUPLELOG_TYPE_ANY, &matches));
  EXPECT_OK(tuplelog_copy_array(matches.tuples[0].fields, TUPLELOG_ELEMENT_FLOAT32,
                                TUPLELOG_ORDER_ROW_MAJOR, shape, 2, restored));
  assert(memcmp(restored, grid, sizeof grid) == 0);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_restore_variable(process, "step", TUPLELOG_TYPE_INT, &matches));
  const int64_t step = matches.tuples[0].fields[0].integer;
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_add_variable(process, "step", tuplelog_int(step + 1)));
  EXPECT_OK(tuplelog_add_variable(process, "grid", view_grid()));
  EXPECT_OK(tuplelog_checkpoint_variables(process, true));
}

int main(int argument_count, char **arguments) {
  tuplelog_process *process;
  bool is_restored;
  assert(argument_count > 1);
  EXPECT_OK(tuplelog_open(NULL, &process));
  if (strcmp(arguments[1], "collectives") == 0) {
    run_collectives(process);
  } else if (strcmp(arguments[1], "variables") == 0) {
    check_and_store_variables(process);
  } else if (strcmp(arguments[1], "suspend") == 0) {
    bool is_requested;
    EXPECT_OK(tuplelog_is_suspend_requested(process, &is_requested));
    EXPECT_OK(tuplelog_add_variable(process, "is_requested", tuplelog_bool(is_requested)));
    return 100 + tuplelog_suspend_variables(process);
  } else if (strcmp(arguments[1], "suspend-bytes") == 0) {
    return 100 + tuplelog_suspend(process, "bytes", 5);
  } else if (strcmp(arguments[1], "suspend-file") == 0) {
    return 100 + tuplelog_suspend_file(process, "suspended");
  } else {
    const char *path;
    EXPECT_OK(tuplelog_restart_path(process, &path));
    FILE *file = fopen(path, "w");
    EXPECT_INVALID(tuplelog_checkpoint_file(process, path, true));
    fclose(file);
    EXPECT_OK(tuplelog_restore_file(process, "restored", &is_restored));
    assert(is_restored);
    EXPECT_OK(tuplelog_checkpoint_file(process, "written", true));
  }
  tuplelog_close(process);
}
