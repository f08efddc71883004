// Puts a 1000 x 6 array and a mask, and checks those of each language in the arguments.
#include <assert.h>
#include <string.h>
#include <tuplelog.h>

static const uint64_t shape[] = {1000, 6};
static double expected[1000][6], actual[1000][6];

static const uint64_t mask_shape[] = {2, 3};
static const bool mask[2][3] = {{false, false, true}, {true, true, true}};

static void check_mask(tuplelog_process *process, const char *language) {
  tuplelog_field fields[] = {tuplelog_str("mask"), tuplelog_str(language),
                             tuplelog_wildcard(TUPLELOG_TYPE_ARRAY)};
  tuplelog_matches matches;
  bool copy[2][3];
  assert(tuplelog_read(process, TUPLELOG_FIELDS(fields), 120, &matches) == TUPLELOG_STATUS_OK);
  assert(matches.tuple_count == 1);
  assert(tuplelog_copy_array(&matches.tuples[0].fields[2], TUPLELOG_ELEMENT_BOOL,
                             TUPLELOG_ORDER_ROW_MAJOR, mask_shape, 2, copy) == TUPLELOG_STATUS_OK);
  assert(memcmp(copy, mask, sizeof copy) == 0);
  tuplelog_free_matches(&matches);
}

int main(int argument_count, char **arguments) {
  for (int row = 0; row < 1000; row++) {
    for (int column = 0; column < 6; column++) expected[row][column] = row + column / 8.0;
  }
  tuplelog_process *process;
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_OK);
  tuplelog_field fields[] = {
      tuplelog_str("array"), tuplelog_str("c"),
      tuplelog_array(TUPLELOG_ELEMENT_FLOAT64, TUPLELOG_ORDER_ROW_MAJOR, shape, 2, expected)};
  assert(tuplelog_put(process, TUPLELOG_FIELDS(fields)) == TUPLELOG_STATUS_OK);
  tuplelog_field mask_fields[] = {
      tuplelog_str("mask"), tuplelog_str("c"),
      tuplelog_array(TUPLELOG_ELEMENT_BOOL, TUPLELOG_ORDER_ROW_MAJOR, mask_shape, 2, mask)};
  assert(tuplelog_put(process, TUPLELOG_FIELDS(mask_fields)) == TUPLELOG_STATUS_OK);
  for (int i = 1; i < argument_count; i++) {
    check_mask(process, arguments[i]);
    tuplelog_matches matches;
    fields[1] = tuplelog_str(arguments[i]);
    fields[2] = tuplelog_wildcard(TUPLELOG_TYPE_ARRAY);
    assert(tuplelog_read(process, TUPLELOG_FIELDS(fields), 120, &matches) == TUPLELOG_STATUS_OK);
    assert(matches.tuple_count == 1);
    assert(tuplelog_copy_array(&matches.tuples[0].fields[2], TUPLELOG_ELEMENT_FLOAT64,
                               TUPLELOG_ORDER_ROW_MAJOR, shape, 2, actual) == TUPLELOG_STATUS_OK);
    assert(memcmp(actual, expected, sizeof actual) == 0);
    tuplelog_free_matches(&matches);
  }
  tuplelog_close(process);
  return 0;
}
