! Makes every call, and repeats them in a second incarnation.
program calls
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use tuplelog
  implicit none
  type(tuplelog_process) :: zombie, successor
  integer(int8), allocatable :: checkpoint(:)
  integer :: stat

  call run_incarnation(zombie, 100)
  call run_incarnation(successor, 200)
  call tuplelog_finish(zombie, stat)
  call assert_true(stat == tuplelog_status_fenced, "the first incarnation is fenced")
  call tuplelog_open(successor, stat=stat)
  call assert_true(stat == tuplelog_status_invalid_argument, "an open variable is refused")
  call tuplelog_checkpoint(successor, [1_int8, 2_int8], wait=.true.)
  zombie = successor
  successor = tuplelog_process()
  call tuplelog_close(zombie)
  call tuplelog_open(successor)
  call tuplelog_restored_checkpoint(successor, checkpoint)
  call assert_true(all(checkpoint == [1, 2]), "the checkpoint is restored")
  deallocate (checkpoint)
  call tuplelog_finish(successor)
  call tuplelog_open(successor, cluster="missing/client.toml  ", stat=stat)
  call assert_true(index(tuplelog_last_error(), 'client.toml"') > 0, "the error names the file")

contains

  subroutine assert_true(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (condition) return
    print '(2a)', "failed: ", description
    error stop 1
  end subroutine

  subroutine run_incarnation(process, clock)
    type(tuplelog_process), intent(out) :: process
    integer, value :: clock
    call tuplelog_open(process)
    call test_field_types(process)
    call test_arrays(process)
    call test_matching_calls(process)
    call tuplelog_record(process, clock)
    call assert_true(clock == 100, "record returns the first value")
    call tuplelog_spawn(process, "child", [character(16) :: "true", "an argument"])
  end subroutine

  subroutine test_field_types(process)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple) :: original, tuple, template
    integer(int8), allocatable :: bytes(:)
    integer(int64) :: number
    real(real32) :: fraction
    logical :: flag
    character(8) :: text
    original = tuplelog_fields("types   ", huge(number), 0.5_real64, .true., "")
    call tuplelog_add(original, [0_int8, -1_int8])
    tuple = original
    original = tuplelog_fields()
    call tuplelog_put(process, tuple)
    template = tuplelog_fields("types", tuplelog_any_int, 0.5, tuplelog_any, tuplelog_any_str)
    call tuplelog_add(template, tuplelog_any_bytes)
    call tuplelog_take(process, template, tuple)
    call tuplelog_get(tuple, 1, text)
    call tuplelog_get(tuple, 2, number)
    call tuplelog_get(tuple, 3, fraction)
    call tuplelog_get(tuple, 4, flag)
    call tuplelog_get(tuple, 6, bytes)
    call assert_true(text == "types" .and. number == huge(number), "str and int")
    call assert_true(fraction == 0.5 .and. flag .and. all(bytes == [0, -1]), "float, bool, bytes")
    call tuplelog_get(tuple, 1, number, stat)
    call assert_true(stat == tuplelog_status_invalid_argument, "a str is not an int")
    call tuplelog_get(tuple, 7, number, stat)
    call assert_true(stat == tuplelog_status_invalid_argument, "there is no field 7")
    call tuplelog_take(process, template, tuple, timeout=-0.5_real64, stat=stat)
    call assert_true(stat == tuplelog_status_invalid_argument, "a timeout is not negative")
  end subroutine

  subroutine test_arrays(process)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple) :: key, tuple
    integer(int32), allocatable :: rank1(:)
    integer(int64), allocatable :: rank2(:, :)
    real(real32), allocatable :: rank3(:, :, :)
    real(real64), allocatable :: rank4(:, :, :, :)
    integer :: values(2, 3, 4, 5), i
    values = reshape([(i, i=1, size(values))], shape(values))
    key = tuplelog_fields("array")
    call tuplelog_put(process, key, values(1, 2, :, 3))
    call tuplelog_put(process, key, int(values(:, 1, :, 2), int64))
    call tuplelog_put(process, key, real(values(2, :, :, :), real32))
    call tuplelog_put(process, key, real(values, real64))
    call tuplelog_put(process, key, values(1, 1, 1, 1:0))
    call tuplelog_read(process, key, rank4, stat=stat)
    call assert_true(stat /= 0 .and. .not. allocated(rank4), "another type and rank are refused")
    call tuplelog_take(process, key, rank1)
    allocate (rank2(0:1, -1:2))
    call tuplelog_take(process, key, rank2)
    call assert_true(all(lbound(rank2) == [0, -1]), "an array of the same shape keeps its bounds")
    call tuplelog_take(process, key, rank3)
    call tuplelog_take(process, key, rank4)
    call assert_true(all(rank1 == values(1, 2, :, 3)), "a strided section")
    call assert_true(all(rank2 == values(:, 1, :, 2)), "rank 2")
    call assert_true(all(rank3 == values(2, :, :, :)) .and. all(rank4 == values), "ranks 3 and 4")
    call tuplelog_take(process, key, rank1)
    call assert_true(size(rank1) == 0, "an empty array")
    call tuplelog_take(process, key, rank1, timeout=0.01_real64)
    call assert_true(.not. allocated(rank1), "a timeout leaves the array unallocated")
    call tuplelog_add(tuple, rank3)
    call tuplelog_record(process, tuple)
    call tuplelog_get(tuple, 1, rank3)
    call assert_true(all(rank3 == values(2, :, :, :)), "a recorded array")
  end subroutine

  subroutine test_matching_calls(process)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple) :: items(5), item, tuple
    type(tuplelog_tuple), allocatable :: tuples(:)
    integer :: i
    do i = 1, size(items)
      items(i) = tuplelog_fields("item", i)
    end do
    item = tuplelog_fields("item", tuplelog_any_int)
    call tuplelog_put_many(process, items)
    call tuplelog_read_all(process, item, tuples)
    call assert_true(size(tuples) == 5, "read_all")
    call tuplelog_read(process, item, tuple)
    call tuplelog_try_take(process, tuple, item)
    call tuplelog_get(item, 2, i)
    call assert_true(i == 1, "read and try_take return the oldest match")
    item = tuplelog_fields("item", tuplelog_any_int)
    call tuplelog_take_each(process, items(5:4:-1), tuples)
    call tuplelog_get(tuples(1), 2, i)
    call assert_true(size(tuples) == 2 .and. i == 5, "take_each")
    call tuplelog_put_and_take_each(process, items(4:5), items(5:4:-1), tuples)
    call tuplelog_get(tuples(2), 2, i)
    call assert_true(size(tuples) == 2 .and. i == 4, "put_and_take_each")
    call tuplelog_take_many(process, item, tuples, 10)
    call assert_true(size(tuples) == 2, "take_many")
    call tuplelog_try_read(process, item, tuple)
    call assert_true(tuplelog_field_count(tuple) == 0, "try_read finds no match")
  end subroutine
end program
