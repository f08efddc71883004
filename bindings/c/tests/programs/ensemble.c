// Rank 1 of 3 fails after the first update, as in ensemble.f90. The others sum their ranks without it.
#include <assert.h>
#include <stdio.h>
#include <string.h>
#include <tuplelog.h>

#define EXPECT_OK(call) assert((call) == TUPLELOG_STATUS_OK)

static tuplelog_group read_group(tuplelog_matches *matches, int64_t *ranks) {
  const tuplelog_field *field = &matches->tuples[0].fields[0];
  const tuplelog_group group = {"ensemble", ranks, NULL, field->shape[0]};
  memcpy(ranks, field->data, group.size * sizeof *ranks);
  tuplelog_free_matches(matches);
  return group;
}

int main(void) {
  tuplelog_process *process;
  tuplelog_matches matches;
  int64_t ranks[3];
  EXPECT_OK(tuplelog_open(NULL, &process));
  const tuplelog_field rank = tuplelog_int(tuplelog_rank(process));
  const tuplelog_field last_tuple[] = {tuplelog_str("last"), tuplelog_int(1)};
  EXPECT_OK(tuplelog_update_members(process, &matches));
  tuplelog_group group = read_group(&matches, ranks);
  if (rank.integer == 1) {
    EXPECT_OK(tuplelog_put(process, last_tuple, 2));
    tuplelog_close(process);
    return 1;
  }
  assert(tuplelog_allreduce(process, rank, TUPLELOG_OPERATION_SUM, &group, &matches) ==
         TUPLELOG_STATUS_MEMBERSHIP_CHANGED);
  EXPECT_OK(tuplelog_read_from(process, "worker-1", last_tuple, 2, &matches));
  assert(matches.tuple_count == 1);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_take_from(process, "worker-1", last_tuple, 1, &matches));
  assert(matches.tuple_count == 0);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_list_members(process, "worker", &matches));
  assert(read_group(&matches, ranks).size == 2);
  EXPECT_OK(tuplelog_update_members(process, &matches));
  group = read_group(&matches, ranks);
  EXPECT_OK(tuplelog_report_progress(process, 1, 2, "cycles"));
  EXPECT_OK(tuplelog_allreduce(process, rank, TUPLELOG_OPERATION_SUM, &group, &matches));
  printf("sum %d of %d\n", (int)matches.tuples[0].fields[0].integer, (int)group.size);
  tuplelog_free_matches(&matches);
  EXPECT_OK(tuplelog_finish(process));
  tuplelog_close(process);
  return 0;
}
