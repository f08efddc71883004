!> Collective operations. A value is a scalar, or a tuple whose one field is the value. Without
!> `group`, the members are those of the group of the process in its job.
module tuplelog_collectives
  use, intrinsic :: iso_fortran_env, only: int32, real32
  use tuplelog_c_api
  use tuplelog_calls
  use tuplelog_errors
  use tuplelog_groups
  use tuplelog_tuples
  implicit none
  private
  public :: tuplelog_group, tuplelog_get_group_rank
  public :: tuplelog_barrier, tuplelog_broadcast, tuplelog_allreduce
  public :: tuplelog_gather, tuplelog_allgather, tuplelog_scatter
  public :: tuplelog_reduce, tuplelog_minloc, tuplelog_maxloc, tuplelog_alltoall
  public :: broadcast_field, allreduce_field, reduce_field, expect_result

  !> Replaces a value or an array with that of rank `root`.
  interface tuplelog_broadcast
    module procedure broadcast_value
  end interface

  !> Replaces a value or an array with the combination of those of all members.
  interface tuplelog_allreduce
    module procedure allreduce_value
  end interface

  !> Like `tuplelog_allreduce`, but only the value or array of rank `root` is replaced.
  interface tuplelog_reduce
    module procedure reduce_value
  end interface

contains

  !> Returns once every member has called it.
  subroutine tuplelog_barrier(process, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    call report_status(c_barrier(get_handle(process), convert_group(group, storage)), stat)
  end subroutine

  subroutine broadcast_value(process, value, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(c_field) :: field
    type(c_matches) :: matches
    if (find_group_rank(process, group) == root) field = view_value(value, tuple)
    call expect_result(process, describe_variable(value))
    call broadcast_field(process, field, [root], matches, group, stat)
    call receive_value(process, matches, value, stat)
  end subroutine

  subroutine allreduce_value(process, value, operation, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value
    integer(c_int), intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(c_matches) :: matches
    call expect_result(process, describe_variable(value))
    call allreduce_field(process, view_value(value, tuple), [operation], matches, group, stat)
    call receive_value(process, matches, value, stat)
  end subroutine

  subroutine reduce_value(process, value, operation, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value
    integer, intent(in) :: operation, root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(c_matches) :: matches
    call expect_result(process, describe_variable(value))
    call reduce_field(process, view_value(value, tuple), [operation, root], matches, group, stat)
    call receive_value(process, matches, value, stat)
  end subroutine

  !> Replaces `value` with the least of all members, and sets `rank` to the lowest rank that has it.
  !> For an array, both are tuples of one field.
  subroutine tuplelog_minloc(process, value, rank, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value, rank
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    call locate_extremum(tuplelog_operation_min, process, value, rank, group, stat)
  end subroutine

  !> Like `tuplelog_minloc`, for the greatest value.
  subroutine tuplelog_maxloc(process, value, rank, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value, rank
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    call locate_extremum(tuplelog_operation_max, process, value, rank, group, stat)
  end subroutine

  subroutine locate_extremum(operation, process, value, rank, group, stat)
    integer(c_int), intent(in) :: operation
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(inout) :: value, rank
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(group_storage), target :: storage
    type(c_matches) :: matches, rank_match
    type(c_tuple), pointer :: views(:)
    type(c_field) :: field
    type(c_ptr) :: group_view
    if (get_field_type(rank) /= tuplelog_type_int .and. .not. same_type_as(rank, tuple)) then
      call reject_argument("rank must be an integer of 32 or 64 bits, or a tuple", stat)
      return
    end if
    field = view_value(value, tuple)
    call expect_result(process, describe_variable(value))
    group_view = convert_group(group, storage)
    if (operation == tuplelog_operation_min) then
      call report_status(c_minloc(get_handle(process), field, group_view, matches), stat)
    else
      call report_status(c_maxloc(get_handle(process), field, group_view, matches), stat)
    end if
    if (matches%tuple_count == 0) return
    ! Without storage, freeing `rank_match` does nothing.
    call c_f_pointer(matches%tuples, views, [2])
    rank_match = c_matches(c_loc(views(2)), 1)
    call receive_value(process, rank_match, rank, stat)
    matches%tuple_count = 1
    if (present(stat)) matches%tuple_count = merge(1, 0, stat == tuplelog_status_ok)
    call receive_value(process, matches, value, stat)
    call c_free_matches(matches)
  end subroutine

  !> Field `i + 1` of `values` goes to rank `i`, and that of `received` comes from it.
  subroutine tuplelog_alltoall(process, values, received, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: values
    type(tuplelog_tuple), intent(inout) :: received
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    type(c_matches) :: matches
    integer(c_size_t) :: value_count
    value_count = tuplelog_field_count(values)
    call report_status(c_alltoall(get_handle(process), view_fields(values), value_count, &
                                  convert_group(group, storage), matches), stat)
    call copy_values(matches, received, stat)
  end subroutine

  !> At rank `root`, field `i + 1` of `values` becomes the value of rank `i`. At other members,
  !> `values` has no fields.
  subroutine tuplelog_gather(process, value, values, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(in) :: value
    type(tuplelog_tuple), intent(inout) :: values
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(group_storage), target :: storage
    type(c_matches) :: matches
    call report_status(c_gather(get_handle(process), view_value(value, tuple), &
                                int(root, c_int64_t), convert_group(group, storage), matches), stat)
    call copy_values(matches, values, stat)
  end subroutine

  !> Like `tuplelog_gather`, but every member gets `values`.
  subroutine tuplelog_allgather(process, value, values, group, stat)
    type(tuplelog_process), intent(inout) :: process
    class(*), intent(in) :: value
    type(tuplelog_tuple), intent(inout) :: values
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(tuplelog_tuple), target :: tuple
    type(group_storage), target :: storage
    type(c_matches) :: matches
    call report_status(c_allgather(get_handle(process), view_value(value, tuple), &
                                   convert_group(group, storage), matches), stat)
    call copy_values(matches, values, stat)
  end subroutine

  !> At rank `i`, `value` becomes field `i + 1` of the `values` of rank `root`.
  subroutine tuplelog_scatter(process, values, value, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: values
    class(*), intent(inout) :: value
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    type(c_matches) :: matches
    integer(c_size_t) :: value_count
    value_count = tuplelog_field_count(values)
    call report_status(c_scatter(get_handle(process), view_fields(values), value_count, &
                                 int(root, c_int64_t), convert_group(group, storage), matches), stat)
    call receive_value(process, matches, value, stat)
  end subroutine

  !> `arguments` is the root. The next two procedures have the same interface.
  subroutine broadcast_field(process, field, arguments, matches, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: field
    integer, intent(in) :: arguments(:)
    type(c_matches), intent(out) :: matches
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    call report_status(c_broadcast(get_handle(process), field, int(arguments(1), c_int64_t), &
                                   convert_group(group, storage), matches), stat)
  end subroutine

  !> `arguments` is the operation.
  subroutine allreduce_field(process, field, arguments, matches, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: field
    integer, intent(in) :: arguments(:)
    type(c_matches), intent(out) :: matches
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    call report_status(c_allreduce(get_handle(process), field, int(arguments(1), c_int32_t), &
                                   convert_group(group, storage), matches), stat)
  end subroutine

  !> `arguments` are the operation and the root.
  subroutine reduce_field(process, field, arguments, matches, group, stat)
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: field
    integer, intent(in) :: arguments(:)
    type(c_matches), intent(out) :: matches
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    type(group_storage), target :: storage
    call report_status(c_reduce(get_handle(process), field, int(arguments(1), c_int32_t), &
                                int(arguments(2), c_int64_t), convert_group(group, storage), &
                                matches), stat)
  end subroutine

  !> Makes every member abort the next collective, unless its result fits `destination`.
  subroutine expect_result(process, destination)
    type(tuplelog_process), intent(inout) :: process
    type(c_field), intent(in) :: destination
    ! The collective reports an invalid handle.
    if (c_expect_result(get_handle(process), destination) /= tuplelog_status_ok) return
  end subroutine

  !> Returns the `destination` of `expect_result` for `value`, without reading it.
  type(c_field) function describe_variable(value) result(field)
    class(*), intent(in) :: value
    field = c_field(get_field_type(value))
    select type (value)
    type is (integer(int32))
      field%element_type = tuplelog_element_int32
    type is (real(real32))
      field%element_type = tuplelog_element_float32
    type is (character(*))
      field%integer = len(value)
    end select
  end function

  subroutine receive_value(process, matches, value, stat)
    type(tuplelog_process), intent(inout) :: process
    type(c_matches), intent(inout) :: matches
    class(*), intent(inout) :: value
    integer, intent(inout), optional :: stat
    if (matches%tuple_count == 0) return
    call copy_only_value(matches, value, stat)
    call close_after_failed_copy(process, tuplelog_status_collective, stat)
  end subroutine
end module
