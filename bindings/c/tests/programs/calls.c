// Makes every call, and repeats them in a second incarnation. It is both C99 and C++11.
#include <assert.h>
#include <math.h>
#include <string.h>
#include <tuplelog.h>

#define EXPECT_OK(call) assert((call) == TUPLELOG_STATUS_OK)
#define EXPECT_INVALID(call, message)                  \
  assert((call) == TUPLELOG_STATUS_INVALID_ARGUMENT && \
         strstr(tuplelog_last_error(), message))

// Returns the sum of the last fields of `matches`, which must have `tuple_count` tuples.
static int64_t sum_matches(tuplelog_matches *matches, size_t tuple_count) {
  int64_t sum = 0;
  assert(matches->tuple_count == tuple_count);
  for (size_t i = 0; i < tuple_count; i++) {
    sum += matches->tuples[i].fields[matches->tuples[i].field_count - 1].integer;
  }
  tuplelog_free_matches(matches);
  tuplelog_free_matches(matches);
  return sum;
}

static void test_field_types(tuplelog_process *process) {
  const tuplelog_field tuple[] = {tuplelog_str("h\xc3\xa9"), tuplelog_int(INT64_MIN), tuplelog_float(0.5),
                                  tuplelog_bool(true), tuplelog_bytes("a\0b", 3)};
  const tuplelog_field any = tuplelog_wildcard(TUPLELOG_TYPE_ANY);
  const tuplelog_field pattern[] = {tuple[0], any, any, tuple[3], tuplelog_wildcard(TUPLELOG_TYPE_BYTES)};
  tuplelog_matches matches;
  tuplelog_field field;
  EXPECT_OK(tuplelog_put(process, TUPLELOG_FIELDS(tuple)));
  EXPECT_OK(tuplelog_take(process, TUPLELOG_FIELDS(pattern), TUPLELOG_NO_TIMEOUT, &matches));
  const tuplelog_field *fields = matches.tuples[0].fields;
  assert(strcmp((const char *)fields[0].data, "h\xc3\xa9") == 0 && fields[0].length == 3);
  assert(fields[1].integer == INT64_MIN && fields[2].real == 0.5 && fields[3].integer == 1);
  EXPECT_OK(tuplelog_get_field(matches.tuples[0], 4, TUPLELOG_TYPE_BYTES, &field));
  assert(field.length == 3 && memcmp(field.data, "a\0b", 3) == 0);
  EXPECT_INVALID(tuplelog_get_field(matches.tuples[0], 4, TUPLELOG_TYPE_INT, &field), "type int");
  EXPECT_INVALID(tuplelog_get_field(matches.tuples[0], 5, TUPLELOG_TYPE_ANY, &field), "offset 5");
  tuplelog_free_matches(&matches);
}

static void test_matching_calls(tuplelog_process *process) {
  tuplelog_field items[5][2];
  tuplelog_tuple tuples[5];
  for (int i = 0; i < 5; i++) {
    items[i][0] = tuplelog_str("item");
    items[i][1] = tuplelog_int(1 << i);
    tuples[i].fields = items[i];
    tuples[i].field_count = 2;
  }
  const tuplelog_field item[] = {tuplelog_str("item"), tuplelog_wildcard(TUPLELOG_TYPE_INT)};
  tuplelog_matches matches;
  EXPECT_OK(tuplelog_put_many(process, tuples, 5));
  EXPECT_OK(tuplelog_read_all(process, TUPLELOG_FIELDS(item), SIZE_MAX, &matches));
  assert(sum_matches(&matches, 5) == 31);
  EXPECT_OK(tuplelog_read(process, TUPLELOG_FIELDS(item), INFINITY, &matches));
  assert(sum_matches(&matches, 1) == 1);
  EXPECT_OK(tuplelog_try_take(process, TUPLELOG_FIELDS(item), &matches));
  assert(sum_matches(&matches, 1) == 1);
  EXPECT_OK(tuplelog_take_each(process, tuples + 3, 2, &matches));
  assert(sum_matches(&matches, 2) == 24);
  EXPECT_OK(tuplelog_put_and_take_each(process, tuples + 3, 2, tuples + 4, 1, &matches));
  assert(sum_matches(&matches, 1) == 16);
  EXPECT_OK(tuplelog_take_each(process, tuples + 3, 1, &matches));
  assert(sum_matches(&matches, 1) == 8);
  EXPECT_OK(tuplelog_take_many(process, TUPLELOG_FIELDS(item), 10, &matches));
  assert(sum_matches(&matches, 2) == 6);
  EXPECT_OK(tuplelog_try_read(process, TUPLELOG_FIELDS(item), &matches));
  assert(sum_matches(&matches, 0) == 0);
  EXPECT_OK(tuplelog_take(process, TUPLELOG_FIELDS(item), 0.01, &matches));
  assert(sum_matches(&matches, 0) == 0);
}

static void test_array_orders(void) {
  const uint64_t shape[] = {2, 3, 2};
  const int16_t row_major[] = {0, 1, 10, 11, 20, 21, 100, 101, 110, 111, 120, 121};
  const int16_t column_major[] = {0, 100, 10, 110, 20, 120, 1, 101, 11, 111, 21, 121};
  const int16_t *const arrays[] = {row_major, column_major};
  int16_t copy[12];
  for (uint32_t from = 0; from < 2; from++) {
    const tuplelog_field field = tuplelog_array(TUPLELOG_ELEMENT_INT16, from, shape, 3, arrays[from]);
    for (uint32_t to = 0; to < 2; to++) {
      EXPECT_OK(tuplelog_copy_array(&field, TUPLELOG_ELEMENT_INT16, to, shape, 3, copy));
      assert(memcmp(copy, arrays[to], sizeof copy) == 0);
    }
    EXPECT_INVALID(tuplelog_copy_array(&field, TUPLELOG_ELEMENT_INT16, 0, shape, 2, copy), "[2, 3]");
    EXPECT_INVALID(tuplelog_copy_array(&field, TUPLELOG_ELEMENT_INT8, 0, shape, 3, copy), "Int8");
  }
}

static void test_invalid_arguments(tuplelog_process *process) {
  const uint64_t huge_shape[] = {UINT64_MAX, 2};
  const tuplelog_field fields[] = {
      tuplelog_int(1), tuplelog_wildcard(TUPLELOG_TYPE_INT), tuplelog_str(NULL), tuplelog_str("\xff"),
      tuplelog_array(99, 0, huge_shape, 2, ""), tuplelog_array(0, 0, huge_shape, 2, "")};
  tuplelog_matches matches;
  EXPECT_INVALID(tuplelog_put(NULL, fields, 1), "process is a null pointer");
  EXPECT_INVALID(tuplelog_put(process, fields, 0), "0 fields");
  EXPECT_INVALID(tuplelog_put(process, fields, 65), "the limit is 64");
  EXPECT_INVALID(tuplelog_put(process, fields + 1, 1), "wildcard");
  EXPECT_INVALID(tuplelog_put(process, fields, 2), "field at offset 1: ");
  const tuplelog_field mask = tuplelog_array(TUPLELOG_ELEMENT_BOOL, 0, huge_shape + 1, 1, "\1\2");
  EXPECT_INVALID(tuplelog_put(process, &mask, 1), "element 1 of a bool array is 2");
  EXPECT_INVALID(tuplelog_put(process, fields + 2, 1), "null pointer");
  EXPECT_INVALID(tuplelog_put(process, fields + 3, 1), "UTF-8");
  EXPECT_INVALID(tuplelog_put(process, fields + 4, 1), "element type is 99");
  EXPECT_INVALID(tuplelog_put(process, fields + 5, 1), "the limit is 4294967296");
  EXPECT_INVALID(tuplelog_take(process, fields, 1, 0, NULL), "matches is a null pointer");
  EXPECT_INVALID(tuplelog_take(process, fields, 1, NAN, &matches), "NaN");
  EXPECT_INVALID(tuplelog_take(process, fields, 1, -0.5, &matches), "is -0.5");
  assert(matches.tuple_count == 0);
}

static tuplelog_process *run_incarnation(int64_t clock) {
  const char *const command[] = {"true", "an argument"};
  tuplelog_process *process;
  tuplelog_matches matches;
  size_t length;
  EXPECT_OK(tuplelog_open(NULL, &process));
  assert(tuplelog_restored_checkpoint(process, &length) == NULL && length == 0);
  test_invalid_arguments(process);
  test_field_types(process);
  test_matching_calls(process);
  EXPECT_OK(tuplelog_record(process, tuplelog_int(clock), &matches));
  assert(sum_matches(&matches, 1) == 100);
  EXPECT_OK(tuplelog_spawn(process, "child", command, 2));
  return process;
}

int main(void) {
  test_array_orders();
  tuplelog_process *zombie = run_incarnation(100), *process = run_incarnation(200);
  assert(tuplelog_finish(zombie) == TUPLELOG_STATUS_FENCED);
  tuplelog_close(zombie);
  EXPECT_OK(tuplelog_checkpoint(process, "state", 5, true));
  tuplelog_close(process);

  size_t length;
  EXPECT_OK(tuplelog_open(NULL, &process));
  const void *checkpoint = tuplelog_restored_checkpoint(process, &length);
  assert(length == 5 && memcmp(checkpoint, "state", 5) == 0);
  EXPECT_OK(tuplelog_finish(process));
  tuplelog_close(process);
  assert(tuplelog_open(NULL, &process) == TUPLELOG_STATUS_ALREADY_FINISHED && process == NULL);
  const tuplelog_options options = {"missing/client.toml", "space", "name", 0};
  assert(tuplelog_open(&options, &process) == TUPLELOG_STATUS_CONFIGURATION);
  return 0;
}
