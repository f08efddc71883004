  ! The procedures for the arrays of ELEMENT with RANK dimensions.

  ! The `shape` of gfortran 12 is negative for a range such as `8:3`.
#define ARRAY_SHAPE max(shape(array, int64), 0_int64)

  subroutine ADD_ARRAY(tuple, array)
    type(tuplelog_tuple), intent(inout) :: tuple
    ELEMENT, intent(in) :: array(DIMENSIONS)
    call append_elements(tuple, array, ARRAY_SHAPE)
  end subroutine

  subroutine GET_ARRAY(tuple, index, array, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    type(c_field) :: field
    if (get_field(tuple, index, tuplelog_type_array, field, stat)) call COPY_ARRAY(field, array, stat)
  end subroutine

  subroutine PUT_ARRAY(process, key, array, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: key
    ELEMENT, intent(in) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    call put_elements(process, key, array, ARRAY_SHAPE, stat)
  end subroutine

  subroutine TAKE_ARRAY(process, key, array, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: key
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    logical :: is_matched
    call MATCH_ARRAY(c_take, process, key, array, is_matched, timeout, stat)
    if (is_matched) call close_after_failed_copy(process, tuplelog_status_failed, stat)
  end subroutine

  subroutine READ_ARRAY(process, key, array, timeout, stat)
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in) :: key
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    logical :: is_matched
    call MATCH_ARRAY(c_read, process, key, array, is_matched, timeout, stat)
  end subroutine

  subroutine MATCH_ARRAY(operation, process, key, array, is_matched, timeout, stat)
    procedure(c_timed_call) :: operation
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: key
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    real(real64), intent(in), optional :: timeout
    integer, intent(out), optional :: stat
    logical, intent(out) :: is_matched
    type(c_field), pointer :: fields(:)
    type(c_field) :: any_array
    type(c_matches) :: matches
    integer :: status
    any_array = c_field(tuplelog_type_array, is_wildcard=.true.)
    call match_fields(operation, process, [view_fields(key), any_array], matches, timeout, status)
    call report_status(status, stat)
    is_matched = matches%tuple_count > 0
    if (is_refused(stat)) return
    if (.not. is_matched .and. allocated(array)) deallocate (array)
    if (.not. is_matched) return
    fields => view_match(matches, 1)
    call COPY_ARRAY(fields(size(fields)), array, stat)
    call c_free_matches(matches)
  end subroutine

  subroutine COPY_FIELD(tuple, index, array, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    ELEMENT, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    type(c_field) :: field
    if (get_field(tuple, index, tuplelog_type_array, field, stat)) &
      call fill_elements(field, array, ARRAY_SHAPE, stat)
  end subroutine

  subroutine BROADCAST_ARRAY(process, array, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    call run_collective(broadcast_field, process, array, ARRAY_SHAPE, [root], group, stat)
  end subroutine

  subroutine ALLREDUCE_ARRAY(process, array, operation, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    call run_collective(allreduce_field, process, array, ARRAY_SHAPE, [operation], group, stat)
  end subroutine

  subroutine REDUCE_ARRAY(process, array, operation, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: operation, root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    call run_collective(reduce_field, process, array, ARRAY_SHAPE, [operation, root], group, stat)
  end subroutine

#ifdef __GFORTRAN__
#include "rank_pointers.inc"
#else
  subroutine ADD_VARIABLE(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    call ADD_BOUNDED(process, name, array, array_bounds(tuplelog_bounds_unknown), stat)
  end subroutine
#endif

  subroutine ADD_ALLOCATABLE(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, allocatable, intent(in) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    if (.not. allocated(array)) then
      call reject_argument('the array of variable "' // trim(name) // '" is not allocated', stat)
      return
    end if
    call ADD_BOUNDED(process, name, array, create_bounds(lbound(array, kind=int64)), stat)
  end subroutine

  subroutine ADD_BOUNDED(process, name, array, bounds, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, intent(in) :: array(DIMENSIONS)
    type(array_bounds), intent(in) :: bounds
    integer, intent(out), optional :: stat
    call add_variable_elements(process, name, array, ARRAY_SHAPE, bounds, stat)
  end subroutine

  subroutine RESTORE_VARIABLE(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    type(c_matches) :: matches
    call restore_variable_field(process, name, tuplelog_type_array, matches, stat)
    call copy_only_array(matches, array, ARRAY_SHAPE, stat)
  end subroutine

  subroutine RESTORE_ALLOCATABLE(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    type(c_field), pointer :: fields(:)
    type(c_matches) :: matches
    type(array_bounds) :: bounds
    ! The lower and upper bounds. Short names keep the expansion of the ranges within a line.
    integer(int64) :: l(RANK), u(RANK), extents(RANK)
    ELEMENT, allocatable :: restored(DIMENSIONS)
    logical :: has_stored_layout
    integer :: status
    call restore_variable_field(process, name, tuplelog_type_array, matches, stat)
    if (matches%tuple_count == 0) return
    fields => view_match(matches, 1)
    extents = get_extents(fields(1), RANK)
    bounds = restore_bounds(process, name, RANK)
    has_stored_layout = allocated(array)
    if (has_stored_layout) has_stored_layout = all(ARRAY_SHAPE == extents)
    l = bounds%lower(:RANK)
    if (has_stored_layout .and. bounds%state == tuplelog_bounds_known) &
      has_stored_layout = all(lbound(array, kind=int64) == l)
    ! A restore in place keeps the pointers to `array` valid.
    if (has_stored_layout) then
      call fill_elements(fields(1), array, extents, stat)
    else if (bounds%state == tuplelog_bounds_unknown) then
      call reject_argument('the lower bounds of variable "' // trim(name) // '" are unknown; ' // &
        'allocate the array before the restore, or store it with tuplelog_add_allocatable', stat)
    else
      u = l + extents - 1
      allocate (restored(RANGES))
      call fill_elements(fields(1), restored, extents, status)
      if (status == tuplelog_status_ok) call move_alloc(restored, array)
      call report_status(status, stat)
    end if
    call c_free_matches(matches)
  end subroutine

  !> As in an assignment, an `array` that has the shape of `field` keeps its bounds and its memory. After an
  !> error it is unchanged.
  subroutine COPY_ARRAY(field, array, stat)
    type(c_field), intent(in) :: field
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable :: copy(DIMENSIONS)
    integer(int64) :: extents(RANK)
    integer :: status
    extents = get_extents(field, RANK)
    if (allocated(array)) then
      if (all(ARRAY_SHAPE == extents)) then
        call fill_elements(field, array, extents, stat)
        return
      end if
    end if
    allocate (copy(EXTENTS))
    call fill_elements(field, copy, extents, status)
    if (status == tuplelog_status_ok) call move_alloc(copy, array)
    call report_status(status, stat)
  end subroutine
#undef ARRAY_SHAPE
#undef RANK
#undef DIMENSIONS
#undef EXTENTS
#undef ADD_ARRAY
#undef GET_ARRAY
#undef PUT_ARRAY
#undef TAKE_ARRAY
#undef READ_ARRAY
#undef MATCH_ARRAY
#undef COPY_ARRAY
#undef COPY_FIELD
#undef BROADCAST_ARRAY
#undef ALLREDUCE_ARRAY
#undef REDUCE_ARRAY
#undef RANGES
#undef ADD_VARIABLE
#undef ADD_ALLOCATABLE
#undef ADD_POINTER
#undef ADD_BOUNDED
#undef RESTORE_VARIABLE
#undef RESTORE_ALLOCATABLE
#undef RESTORE_ALLOCATED
#undef RESTORE_POINTER
