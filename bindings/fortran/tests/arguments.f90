! Arguments that gfortran passes in unusual ways, and calls that are refused. It runs the case that its
! argument names.
module argument_cases
  use, intrinsic :: iso_fortran_env, only: compiler_version, error_unit, int8, int32, int64, real32, real64
  use tuplelog
  implicit none
  type :: cell
    real(real64) :: salinity, height
  end type
  type :: pointer_holder
    real(real64), pointer :: view(:, :)
  end type
  type(cell), target :: cells(4)
  type(tuplelog_process) :: process

contains

  type(tuplelog_group) function create_single_group() result(group)
    character(64) :: name
    call get_environment_variable("TUPLELOG_PROCESS", name)
    group = tuplelog_group("self", [name])
  end function

  subroutine expect_true(condition, description)
    logical, intent(in) :: condition
    character(*), intent(in) :: description
    if (.not. condition) write (error_unit, '(2a)') "failed: ", description
    if (.not. condition) error stop 1
  end subroutine

  subroutine checkpoint_and_reopen()
    call tuplelog_checkpoint_variables(process, wait=.true.)
    call tuplelog_close(process)
    call tuplelog_open(process)
  end subroutine

  subroutine test_take_in_place()
    real(real64), allocatable, target :: halo(:, :)
    real(real64), pointer :: west(:)
    allocate (halo(2, 2), source=0.0_real64)
    west => halo(:, 1)
    call tuplelog_put(process, tuplelog_fields("halo"), halo + 8)
    call tuplelog_take(process, tuplelog_fields("halo"), halo)
    call expect_true(associated(west, halo(:, 1)), "the array has not moved")
    call expect_true(all(west == 8), "the pointer has the new elements")
  end subroutine

  !> In another scope than its use, so the compiler does not know that `view` has a stride.
  subroutine point_to_heights(view)
    real(real64), pointer, intent(out) :: view(:)
    view => cells%height
  end subroutine

  subroutine expect_heights(description)
    character(*), intent(in) :: description
    call expect_true(all(cells%height == [1, 2, 3, 4]) .and. all(cells%salinity == 35), description)
    cells%height = 0
  end subroutine

  subroutine test_component_pointer()
    real(real64), pointer :: heights(:)
    real(real64), allocatable :: copy(:)
    type(tuplelog_tuple) :: tuple
    integer :: stat
    call point_to_heights(heights)
    cells%salinity = 35
    cells%height = [1, 2, 3, 4]
    call tuplelog_put(process, tuplelog_fields("heights"), heights)
    call tuplelog_take(process, tuplelog_fields("heights"), copy)
    call expect_true(all(copy == cells%height), "put")
    call tuplelog_add(tuple, heights)
    call tuplelog_put(process, tuplelog_fields("edge"), heights(2:3), stat)
    if (index(compiler_version(), "GCC version 8.") == 1) then
      call expect_true(stat == tuplelog_status_invalid_argument, "a put of a section is refused")
      call tuplelog_add(tuple, cells(2:3)%height)
    else
      call expect_put([2, 3], "put of a section")
      call tuplelog_add(tuple, heights(2:3))
    end if
    call tuplelog_add_variable(process, "heights", heights)
    call tuplelog_add_variable(process, "section", heights(2:3), stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "a section is refused")
    call checkpoint_and_reopen()
    call tuplelog_restore_allocatable(process, "heights", copy)
    call expect_true(all(copy == cells%height), "add_variable")
    cells%height = 0
    call tuplelog_restore_variable(process, "heights", heights(4:1:-1), stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "a restore to a section is refused")
    call tuplelog_restore_variable(process, "heights", heights)
    call expect_heights("restore_variable")
    call tuplelog_copy_array(tuple, 1, heights)
    call expect_heights("copy_array")
    cells%height = [1, 0, 0, 4]
    call tuplelog_copy_array(tuple, 2, heights(2:3), stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "a copy to a section is refused")
    call tuplelog_allreduce(process, heights(2:3), tuplelog_operation_sum, stat=stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "a sum of a section is refused")
    call point_to_section(heights)
    call tuplelog_copy_array(tuple, 2, heights)
    call expect_heights("copy_array to a pointer to a section")
    call tuplelog_copy_array(tuple, 1, cells%height)
    call expect_heights("copy_array to a component")
    associate (component => cells%height)
      call tuplelog_copy_array(tuple, 1, component)
    end associate
    call expect_heights("copy_array to an associate name")
    call copy_to_allocated_heights(tuple)
  end subroutine

  subroutine copy_to_allocated_heights(tuple)
    type(tuplelog_tuple), intent(in) :: tuple
    type(cell), allocatable, target :: allocated_cells(:)
    real(real64), pointer :: heights(:)
    allocate (allocated_cells(4), source=cell(35, 0))
    heights => allocated_cells%height
    call tuplelog_copy_array(tuple, 1, heights)
    cells = allocated_cells
    call expect_heights("copy_array to a component of an allocatable")
  end subroutine

  subroutine point_to_section(view)
    real(real64), pointer, intent(out) :: view(:)
    view => cells(2:3)%height
  end subroutine

  !> Overwrites the `span` of a pointer, as an assignment from an array with an undefined one does.
  subroutine set_span(holder, span)
    type(pointer_holder), intent(inout) :: holder
    integer(int64), intent(in) :: span
    integer(int64) :: words(storage_size(holder) / 64)
    words = transfer(holder, words)
    words(5) = span
    holder = transfer(words, holder)
  end subroutine

  !> Rank 0 or 1 of a pair runs it.
  subroutine test_undefined_span()
    integer(int64), parameter :: spans(*) = [0_int64, -8_int64, 777_int64, 2_int64**40, 2_int64**62]
    real(real64), parameter :: expected(2, 3) = reshape([1, 2, 3, 4, 5, 6], [2, 3])
    real(real64), allocatable, target :: depths(:, :), copy(:, :)
    type(pointer_holder) :: holder
    type(tuplelog_tuple) :: tuple
    character(8) :: name
    integer :: i
    allocate (depths(2, 3))
    call tuplelog_add(tuple, expected)
    do i = 1, size(spans)
      holder%view => depths
      call set_span(holder, spans(i))
      depths(:, :) = 0
      call tuplelog_copy_array(tuple, 1, holder%view)
      call expect_true(all(depths == expected), "copy_array")
      write (name, '(i0)') tuplelog_rank(process)
      call tuplelog_put(process, tuplelog_fields(name), holder%view)
      call tuplelog_take(process, tuplelog_fields(name), copy)
      call expect_true(all(copy == expected), "put")
      call tuplelog_allreduce(process, holder%view, tuplelog_operation_sum)
      call expect_true(all(depths == 2 * expected), "allreduce")
      call tuplelog_reduce(process, holder%view(:, :), tuplelog_operation_sum, root=1)
      call tuplelog_broadcast(process, holder%view, 1)
      call expect_true(all(depths == 4 * expected), "reduce and broadcast")
      write (name, '(i0)') i
      call tuplelog_add_variable(process, name, holder%view)
    end do
    call checkpoint_and_reopen()
    do i = 1, size(spans)
      call set_span(holder, spans(i))
      depths(:, :) = 0
      write (name, '(i0)') i
      call tuplelog_restore_variable(process, name, holder%view)
      call expect_true(all(depths == 4 * expected), "variable")
    end do
  end subroutine

  subroutine print_put_with_span(span)
    integer(int64), intent(in) :: span
    real(real64), target :: depths(2, 2)
    real(real64), allocatable :: copy(:, :)
    type(pointer_holder) :: holder
    depths = reshape([1, 2, 3, 4], [2, 2])
    holder%view => depths
    call set_span(holder, span)
    call tuplelog_put(process, tuplelog_fields("depths"), holder%view)
    call tuplelog_take(process, tuplelog_fields("depths"), copy)
    print '(4i1)', nint(copy)
  end subroutine

  !> A `span` of 16 can be that of a component, or the undefined one of an array on the heap.
  subroutine test_ambiguous_span()
    real(real64), allocatable, target :: depths(:, :)
    type(pointer_holder) :: holder
    type(tuplelog_tuple) :: tuple
    integer :: stats(4)
    allocate (depths(2, 6), source=1.0_real64)
    call tuplelog_add(tuple, 2 * depths(:, :3))
    holder%view => depths(:, :3)
    call set_span(holder, 16_int64)
    call tuplelog_put(process, tuplelog_fields("depths"), holder%view, stats(1))
    call tuplelog_add_variable(process, "depths", holder%view, stats(2))
    call tuplelog_copy_array(tuple, 1, holder%view, stats(3))
    call tuplelog_broadcast(process, holder%view, 0, create_single_group(), stats(4))
    call expect_true(all(stats == tuplelog_status_invalid_argument), "the pointer is refused")
    call expect_true(all(depths == 1), "the array is unchanged")
  end subroutine

  function get_heights() result(view)
    real(real64), pointer :: view(:)
    view => cells%height
  end function

  subroutine expect_put(expected, description)
    integer, intent(in) :: expected(:)
    character(*), intent(in) :: description
    real(real64), allocatable :: copy(:)
    call tuplelog_take(process, tuplelog_fields("edge"), copy)
    call expect_true(all(copy == expected), description)
  end subroutine

  subroutine test_strided_names()
    real(real64) :: field(3, 3)
    real(real64), allocatable :: copy(:, :)
    real(real64), pointer :: view(:)
    integer(int8) :: bytes(6)
    integer(int8), allocatable :: copied_bytes(:)
    type(cell), target :: local_cells(2)
    type(tuplelog_tuple) :: tuple
    integer :: i
    field = reshape([(i, i=1, 9)], [3, 3])
    bytes = [(int(i, int8), i=1, 6)]
    associate (east => field(3, :), corner => field(2:, 2:), odd_bytes => bytes(::2))
      call tuplelog_put(process, tuplelog_fields("edge"), east)
      call tuplelog_add(tuple, corner)
      call tuplelog_add(tuple, odd_bytes)
      call tuplelog_checkpoint(process, odd_bytes, wait=.true.)
    end associate
    call expect_put([3, 6, 9], "put of an associate name")
    call tuplelog_get(tuple, 1, copy)
    call expect_true(all([copy] == [5, 6, 8, 9]), "add of an associate name")
    call tuplelog_get(tuple, 2, copied_bytes)
    call expect_true(all(copied_bytes == [1, 3, 5]), "add of bytes")
    cells%height = [1, 2, 3, 4]
    call tuplelog_put(process, tuplelog_fields("edge"), get_heights())
    call expect_put([1, 2, 3, 4], "put of a pointer that a function returns")
    local_cells = [cell(35, 1), cell(35, 2)]
    view => local_cells%height
    call tuplelog_put(process, tuplelog_fields("edge"), view)
    call expect_put([1, 2], "put of a component on the stack")
    call tuplelog_close(process)
    call tuplelog_open(process)
    call tuplelog_restored_checkpoint(process, copied_bytes)
    call expect_true(all(copied_bytes == [1, 3, 5]), "checkpoint of bytes")
  end subroutine

  subroutine test_signaling_nan()
    use, intrinsic :: ieee_exceptions
    real(real32) :: mean
    mean = transfer(int(z'7fa00000', int32), mean)
    call ieee_set_halting_mode(ieee_all, .true.)
    call tuplelog_add_variable(process, "mean", mean)
    call checkpoint_and_reopen()
    call tuplelog_restore_variable(process, "mean", mean)
    call tuplelog_get(tuplelog_fields(1e-300_real64), 1, mean)
    call ieee_set_halting_mode(ieee_all, .false.)
  end subroutine

  subroutine put_constructed_batch()
    call tuplelog_put_many(process, [tuplelog_fields("west"), tuplelog_fields("east")])
  end subroutine

  subroutine test_bounds()
    real(real64), allocatable, target :: halo(:), window(:), particles(:, :)
    real(real64), allocatable :: copy(:), matrix(:, :)
    real(real64), pointer :: view(:)
    integer :: stat
    allocate (halo(0:3), window(4), particles(0:2, 0), source=1.0_real64)
    view => halo
    call tuplelog_add_variable(process, "halo", halo)
    call tuplelog_add_variable(process, "window", window)
    call tuplelog_add_variable(process, "particles", particles)
    call tuplelog_add_variable(process, "view", view)
    call tuplelog_add_variable(process, "section", halo(3:0:-1))
    call tuplelog_add_variable(process, "expression", 2 * window)
    call checkpoint_and_reopen()
    call tuplelog_restore_allocatable(process, "expression", copy, stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "an expression has unknown bounds")
    call tuplelog_restore_allocatable(process, "halo", copy)
    call expect_true(lbound(copy, 1) == 0, "a bound of 0")
    call tuplelog_restore_allocatable(process, "window", copy)
    call expect_true(lbound(copy, 1) == 1, "a bound of 1")
    call tuplelog_restore_allocatable(process, "view", copy)
    call expect_true(lbound(copy, 1) == 0, "the bound of a pointer")
    call tuplelog_restore_allocatable(process, "section", copy)
    call expect_true(lbound(copy, 1) == 0, "a section has no bounds")
    call tuplelog_restore_allocatable(process, "particles", matrix)
    call expect_true(lbound(matrix, 1) == 0 .and. size(matrix) == 0, "the bounds of an empty array")
  end subroutine

  !> `first` is 2 or more above `last`.
  subroutine test_empty_ranges(first, last)
    integer, intent(in) :: first, last
    real(real64), allocatable :: ice(:, :), copy(:, :)
    real(real64), target :: field(10, 10)
    real(real64), pointer :: view(:, :)
    type(tuplelog_tuple) :: tuple
    field = 1
    view => field(first:last, :0)
    allocate (ice(first:last, 0))
    call tuplelog_put(process, tuplelog_fields("empty"), field(first:last, :))
    call tuplelog_take(process, tuplelog_fields("empty"), copy)
    call expect_true(all(shape(copy) == [0, 10]), "the shape of a tuple")
    call tuplelog_add(tuple, field(first:last, first:last))
    call tuplelog_copy_array(tuple, 1, ice)
    call tuplelog_allreduce(process, field(first:last, :), tuplelog_operation_sum, &
                            create_single_group())
    call tuplelog_add_allocatable(process, "ice", ice)
    call tuplelog_add_variable(process, "section", field(first:last, :0))
    call tuplelog_add_variable(process, "view", view)
    call checkpoint_and_reopen()
    call tuplelog_restore_allocatable(process, "ice", copy)
    call expect_true(all(shape(copy) == 0), "the shape of a variable")
    call tuplelog_restore_variable(process, "section", ice)
    call tuplelog_restore_variable(process, "view", view)
  end subroutine

  subroutine test_refused_calls()
    type(tuplelog_tuple) :: halos(1)
    type(tuplelog_tuple), allocatable :: tuples(:)
    real(real64), allocatable :: halo(:)
    integer :: stat
    allocate (halo(2))
    halos(1) = tuplelog_fields("halo")
    call tuplelog_start_exchange(process, halos, halos)
    call tuplelog_take(process, halos(1), halo, stat=stat)
    call expect_true(stat == tuplelog_status_invalid_argument .and. allocated(halo), "take")
    call tuplelog_finish(process, stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "finish")
    call tuplelog_wait_exchange(process, tuples)
  end subroutine

  !> The state of `process` refuses each call that its arguments do not.
  subroutine expect_refusals_without_effects()
    type(tuplelog_tuple) :: key, keys(1), tuple, fields
    type(tuplelog_tuple), allocatable :: tuples(:)
    type(tuplelog_group) :: group
    real(real64), allocatable :: halo(:)
    integer(int8), allocatable :: bytes(:)
    integer, allocatable :: ranks(:)
    integer :: i, number, stat
    character(16) :: name
    key = tuplelog_fields("key")
    keys(1) = key
    fields = key
    call tuplelog_add(fields, [1.0_real32, 2.0_real32])
    call tuplelog_add(fields, reshape([1.0_real64], [1, 1]))
    tuple = tuplelog_fields(7)
    group = create_single_group()
    number = 7
    allocate (tuples(2), ranks(2), bytes(2))
    allocate (halo(0:1), source=7.0_real64)
    call tuplelog_add_variable(process, "step", number)
    do i = 1, huge(i) - 1
      select case (i)
      case (1); call tuplelog_put(process, key, stat=stat)
      case (2); call tuplelog_put(process, key, halo, stat=stat)
      case (3); call tuplelog_put_many(process, keys, stat=stat)
      case (4); call tuplelog_take(process, key, tuple, stat=stat)
      case (5); call tuplelog_take(process, key, halo, stat=stat)
      case (6); call tuplelog_read(process, key, tuple, stat=stat)
      case (7); call tuplelog_read(process, key, halo, stat=stat)
      case (8); call tuplelog_try_take(process, key, tuple, stat=stat)
      case (9); call tuplelog_try_read(process, key, tuple, stat=stat)
      case (10); call tuplelog_take_each(process, keys, tuples, stat=stat)
      case (11); call tuplelog_put_and_take_each(process, keys, keys, tuples, stat=stat)
      case (12); call tuplelog_start_exchange(process, keys, keys, stat=stat)
      case (13); call tuplelog_take_many(process, key, tuples, 2, stat=stat)
      case (14); call tuplelog_read_all(process, key, tuples, stat=stat)
      case (15); call tuplelog_record(process, number, stat=stat)
      case (16); call tuplelog_spawn(process, "child", ["true"], stat=stat)
      case (17); call tuplelog_barrier(process, group, stat=stat)
      case (18); call tuplelog_broadcast(process, number, 0, group, stat=stat)
      case (19); call tuplelog_broadcast(process, halo, 0, group, stat=stat)
      case (20); call tuplelog_allreduce(process, number, tuplelog_operation_sum, group, stat=stat)
      case (21); call tuplelog_allreduce(process, halo, tuplelog_operation_sum, group, stat=stat)
      case (22); call tuplelog_reduce(process, halo, tuplelog_operation_sum, 0, group, stat=stat)
      case (23); call tuplelog_minloc(process, tuple, number, group, stat=stat)
      case (24); call tuplelog_maxloc(process, tuple, number, group, stat=stat)
      case (25); call tuplelog_gather(process, number, tuple, 0, group, stat=stat)
      case (26); call tuplelog_allgather(process, number, tuple, group, stat=stat)
      case (27); call tuplelog_scatter(process, key, number, 0, group, stat=stat)
      case (28); call tuplelog_alltoall(process, key, tuple, group, stat=stat)
      case (29); call tuplelog_put_file(process, key, "/proc/self/exe", stat=stat)
      case (30); call tuplelog_take_file(process, key, "never-written", tuple, stat=stat)
      case (31); call tuplelog_read_file(process, key, "never-written", tuple, stat=stat)
      case (32); call tuplelog_read_slice(process, key, [1], [1], tuple, stat=stat)
      case (33); call tuplelog_read_slice(process, key, [0], [1], tuple, stat=stat)
      case (34); call tuplelog_update_members(process, ranks, stat=stat)
      case (35); call tuplelog_list_members(process, "member", ranks, stat=stat)
      case (36); call tuplelog_take_from(process, "member-0", key, tuple, stat=stat)
      case (37); call tuplelog_read_from(process, "member-0", key, tuple, stat=stat)
      case (38); call tuplelog_checkpoint_variables(process, stat=stat)
      case (39); call tuplelog_checkpoint_variables(process, wait=.true., stat=stat)
      case (40); call tuplelog_suspend_variables(process, stat=stat)
      case (41); call tuplelog_checkpoint(process, bytes, stat=stat)
      case (42); call tuplelog_suspend(process, bytes, stat=stat)
      case (43); call tuplelog_add_variable(process, "", number, stat=stat)
      case (44); call tuplelog_restore_variable(process, "missing", number, stat=stat)
      case (45); call tuplelog_restore_variable(process, "missing", halo, stat=stat)
      case (46); call tuplelog_restore_allocatable(process, "missing", halo, stat=stat)
      case (47); call tuplelog_open(process, stat=stat)
      case (48); call tuplelog_get(fields, 1, number, stat=stat)
      case (49); call tuplelog_get(fields, 1, bytes, stat=stat)
      case (50); call tuplelog_get(fields, 1, halo, stat=stat)
      case (51); call tuplelog_get(fields, 2, halo, stat=stat)
      case (52); call tuplelog_get(fields, 3, halo, stat=stat)
      case (53); call tuplelog_get(fields, 4, halo, stat=stat)
      case (54); call tuplelog_copy_array(fields, 2, halo, stat=stat)
      case default; exit
      end select
      write (name, '(a, i0)') "call ", i
      call expect_true(stat == tuplelog_status_invalid_argument, name // "is refused")
      call expect_true(allocated(tuples) .and. allocated(ranks) .and. allocated(bytes) .and. allocated(halo), &
                       name // "frees no argument")
      call expect_true(all([size(tuples), size(ranks), size(bytes)] == 2) .and. lbound(halo, 1) == 0 .and. &
                       all(halo == 7) .and. number == 7 .and. tuplelog_field_count(tuple) == 1, &
                       name // "changes no argument")
      call tuplelog_add_variable(process, "step", number, stat)
      call expect_true(stat == tuplelog_status_invalid_argument, name // "keeps the variable")
    end do
  end subroutine

  subroutine test_refusal_table()
    type(tuplelog_tuple) :: halos(1)
    halos(1) = tuplelog_fields("halo")
    call tuplelog_start_exchange(process, halos, halos)
    call expect_refusals_without_effects()
    call tuplelog_close(process)
    call tuplelog_open(process, read_only=.true.)
    call expect_refusals_without_effects()
  end subroutine

  subroutine test_extremum_status()
    type(tuplelog_tuple) :: values
    real(real64) :: value, real_rank
    integer :: rank, stat
    value = 1
    call tuplelog_minloc(process, value, real_rank, create_single_group(), stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "a real rank is refused")
    call tuplelog_add(values, [value])
    call tuplelog_maxloc(process, values, rank, create_single_group(), stat)
    call expect_true(stat == tuplelog_status_collective, "the ranks of an array do not fit a scalar")
  end subroutine

  subroutine test_mistyped_read()
    real(real64), allocatable :: halo(:)
    integer :: stat
    allocate (halo(0:3))
    call tuplelog_put(process, tuplelog_fields("halo"), [1.0_real32])
    call tuplelog_read(process, tuplelog_fields("halo"), halo, stat=stat)
    call expect_true(stat == tuplelog_status_invalid_argument .and. allocated(halo), "the array remains")
    call expect_true(lbound(halo, 1) == 0, "its bounds remain")
  end subroutine

  subroutine test_queries_after_finish()
    call tuplelog_add_variable(process, "step", 1)
    call checkpoint_and_reopen()
    call tuplelog_finish(process)
    call tuplelog_close(process)
    call expect_true(all([tuplelog_rank(process), tuplelog_size(process), tuplelog_get_group_rank(process), &
                          tuplelog_stream_index(process), tuplelog_stream_count(process)] == [0, 2, 0, 0, 1]), &
                     "the identity remains")
    call expect_true(tuplelog_has_checkpoint(process), "the checkpoint remains")
  end subroutine

  !> Each `real32` keeps its bits in any mode, and a `real64` is rounded as by the default mode.
  subroutine test_real32_bits()
    use, intrinsic :: ieee_arithmetic
    use, intrinsic :: iso_fortran_env, only: compiler_version
    ! In libgfortran 13 the routine has a further argument, so it crashes when gfortran 8 calls it there.
    logical, parameter :: can_set_rounding = index(compiler_version(), "version 8.") == 0
    real(real32) :: number, copy
    real(real64) :: wide_number
    real(real32), volatile :: expected
    integer(int64) :: bits
    integer :: i, stat
    bits = 1
    do i = 1, 20000
      bits = ieor(bits, shiftl(bits, 13))
      bits = ieor(bits, shiftr(bits, 7))
      bits = ieor(bits, shiftl(bits, 17))
      ! The exponents span those of `real32`, and a third of the numbers are ties or exact.
      wide_number = transfer(ior(iand(bits, ibset(shiftl(maskr(52 - 28 * mod(i, 3) / 2, int64), &
        28 * mod(i, 3) / 2), 63)), shiftl(860_int64 + mod(i, 290), 52)), wide_number)
      expected = real(wide_number, real32)
      number = transfer(shiftr(int(shifta(bits, 32), int32), mod(i, 2) * mod(i, 31)), number)
      call ieee_set_underflow_mode(.false.)
      if (can_set_rounding) call ieee_set_rounding_mode(ieee_up)
      call tuplelog_get(tuplelog_fields(number), 1, copy)
      call expect_true(transfer(copy, 0) == transfer(number, 0), "the bits of a real32")
      call tuplelog_get(tuplelog_fields(wide_number), 1, copy, stat)
      call expect_true(stat == 0 .and. transfer(copy, 0) == transfer(expected, 0), "the rounding of a real64")
      if (can_set_rounding) call ieee_set_rounding_mode(ieee_nearest)
      call ieee_set_underflow_mode(.true.)
      call tuplelog_get(tuplelog_fields(number), 1, wide_number)
      if (.not. ieee_is_nan(number)) call expect_true(wide_number == number, "the value of a real32")
    end do
  end subroutine

  subroutine test_scalar_status()
    type(tuplelog_tuple) :: tuple
    integer(int32) :: number
    real(real32) :: fraction
    character(2) :: text
    integer :: stats(6)
    tuple = tuplelog_fields(2_int64**40, 1e100_real64, "long")
    call tuplelog_get(tuple, 1, number, stats(1))
    call tuplelog_get(tuple, 2, fraction, stats(2))
    call tuplelog_get(tuple, 3, text, stats(3))
    call tuplelog_checkpoint(process, spread(0_int8, 1, 8), stat=stats(4))
    call expect_true(all(stats(:4) == tuplelog_status_invalid_argument), "the statuses")
    call tuplelog_scatter(process, tuplelog_fields(2_int64**40), number, 0, &
                          create_single_group(), stats(5))
    call tuplelog_finish(process, stats(6))
    call expect_true(stats(5) == tuplelog_status_collective .and. stats(6) /= 0, "a collective")
  end subroutine

  subroutine test_mistyped_take()
    integer(int32), allocatable :: integers(:)
    character(:), allocatable :: message
    integer :: stats(2)
    call tuplelog_put(process, tuplelog_fields("task"), [1.0_real64])
    call tuplelog_take(process, tuplelog_fields("task"), integers, stat=stats(1))
    message = tuplelog_last_error()
    call tuplelog_put(process, tuplelog_fields("result"), stats(2))
    call expect_true(all(stats == tuplelog_status_failed), "the status is repeated")
    call expect_true(tuplelog_last_error() == message, "the message is repeated")
    call tuplelog_open(process)
  end subroutine

  subroutine test_transferred_descriptor()
    type :: model_state
      real(real64), allocatable :: heights(:)
    end type
    type(model_state) :: state
    integer :: stat
    allocate (state%heights(4))
    call tuplelog_add_variable(process, "state", transfer(state, [0_int64]), stat)
    call expect_true(stat == tuplelog_status_invalid_argument, "the address is refused")
  end subroutine

  integer function save_total(name) result(total)
    character(*), intent(in) :: name
    total = 1
    call tuplelog_add_variable(process, name, total)
    call tuplelog_checkpoint_variables(process)
  end function
end module

program arguments
  use argument_cases
  implicit none
  character(32) :: case_name

  call get_command_argument(1, case_name)
  call tuplelog_open(process)
  select case (case_name)
  case ("take-in-place")
    call test_take_in_place()
  case ("component-pointer")
    call test_component_pointer()
  case ("undefined-span")
    call test_undefined_span()
  case ("put-undefined-span")
    call print_put_with_span(0_int64)
  case ("ambiguous-span")
    call test_ambiguous_span()
  case ("strided-names")
    call test_strided_names()
  case ("signaling-nan")
    call test_signaling_nan()
  case ("constructed-batch")
    call put_constructed_batch()
  case ("bounds")
    call test_bounds()
  case ("empty-ranges")
    call test_empty_ranges(7 + command_argument_count(), 3)
  case ("refused-calls")
    call test_refused_calls()
  case ("refusal-table")
    call test_refusal_table()
  case ("extremum-status")
    call test_extremum_status()
  case ("mistyped-read")
    call test_mistyped_read()
  case ("queries-after-finish")
    call test_queries_after_finish()
  case ("query-before-open")
    process = tuplelog_process()
    print *, tuplelog_has_checkpoint(process)
  case ("real32-bits")
    call test_real32_bits()
  case ("mistyped-take")
    call test_mistyped_take()
  case ("scalar-status")
    call test_scalar_status()
  case ("transferred-descriptor")
    call test_transferred_descriptor()
  case ("checkpoint-in-print")
    print *, save_total("total")
  case ("error-in-write")
    write (error_unit, *) save_total("")
  case default
    error stop "unknown case"
  end select
  call tuplelog_close(process)
end program
