// Puts the file of its first argument, takes it to that of its second one, and reads a slice.
#include <assert.h>
#include <tuplelog.h>

int main(int argument_count, char **arguments) {
  assert(argument_count == 3);
  tuplelog_process *process;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  const tuplelog_field day[] = {tuplelog_str("day"), tuplelog_int(7)};
  const tuplelog_field any_day[] = {tuplelog_str("day"), tuplelog_wildcard(TUPLELOG_TYPE_INT)};
  tuplelog_matches matches;
  assert(tuplelog_put_file(process, TUPLELOG_FIELDS(day), NULL) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  assert(!tuplelog_put_file(process, TUPLELOG_FIELDS(day), arguments[1]));
  assert(!tuplelog_take_file(process, TUPLELOG_FIELDS(any_day), arguments[2], TUPLELOG_NO_TIMEOUT, &matches));
  assert(matches.tuples[0].field_count == 2 && matches.tuples[0].fields[1].integer == 7);
  tuplelog_free_matches(&matches);
  assert(!tuplelog_read_file(process, TUPLELOG_FIELDS(any_day), arguments[2], 0, &matches));
  assert(matches.tuple_count == 0);

  const int32_t elements[2][3] = {{1, 2, 3}, {4, 5, 6}};
  const uint64_t shape[] = {2, 3}, slice_shape[] = {1, 2};
  const tuplelog_field array = tuplelog_array(TUPLELOG_ELEMENT_INT32, TUPLELOG_ORDER_ROW_MAJOR, shape, 2, elements);
  const tuplelog_field any_array = tuplelog_wildcard(TUPLELOG_TYPE_ARRAY);
  const tuplelog_range ranges[] = {{1, 1, 1}, {0, 2, 2}};
  int32_t slice[2];
  assert(!tuplelog_put(process, &array, 1));
  assert(!tuplelog_read_slice(process, &any_array, 1, ranges, 2, TUPLELOG_NO_TIMEOUT, &matches));
  assert(!tuplelog_copy_array(matches.tuples[0].fields, TUPLELOG_ELEMENT_INT32, TUPLELOG_ORDER_ROW_MAJOR,
                              slice_shape, 2, slice));
  assert(slice[0] == 4 && slice[1] == 6);
  tuplelog_free_matches(&matches);

  // A composite is no plain array, and can be passed on.
  const tuplelog_field composite[] = {tuplelog_str("composite"), any_array};
  assert(!tuplelog_take(process, TUPLELOG_FIELDS(composite), TUPLELOG_NO_TIMEOUT, &matches));
  const tuplelog_field copy[] = {tuplelog_str("composite"), matches.tuples[0].fields[1]};
  assert(copy[1].field_type == TUPLELOG_TYPE_COMPOSITE);
  assert(tuplelog_copy_array(copy + 1, TUPLELOG_ELEMENT_INT8, 0, NULL, 0, slice) == TUPLELOG_STATUS_INVALID_ARGUMENT);
  assert(!tuplelog_put(process, TUPLELOG_FIELDS(copy)));
  tuplelog_free_matches(&matches);
  tuplelog_close(process);
  return 0;
}
