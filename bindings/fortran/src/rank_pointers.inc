  ! The procedures for the allocatables and pointers of ELEMENT with RANK dimensions, with gfortran.
  ! The `span` of an allocatable may be undefined, so it must not be checked. A pointer has no
  ! `intent(in)`, with which a generic would also choose its procedure for a `target`.

  !> Makes `view` an array that a dummy argument can receive: `array`, or its `copy` if it is a pointer
  !> to a component. It must not be indexed here, because its `span` may be undefined.
  logical function RANKED(view_pointer)(array, subject, copy, view, stat) result(is_accepted)
    ELEMENT, pointer :: array(DIMENSIONS)
    character(*), intent(in) :: subject
    ELEMENT, allocatable, intent(out), target :: copy(DIMENSIONS)
    ELEMENT, pointer, intent(out) :: view(DIMENSIONS)
    integer, intent(out), optional :: stat
    type :: descriptor_storage
      ELEMENT, pointer :: array(DIMENSIONS)
      integer(int64) :: unused_dimensions(3, 4 - RANK)
    end type
    type(descriptor_storage) :: storage
    type(gfortran_descriptor) :: mold
    integer(int64) :: extents(RANK)
    view => array
    is_accepted = associated(array)
    if (.not. is_accepted) then
      call reject_argument(subject // " is not associated", stat)
      return
    end if
    storage%array => array
    if (.not. has_component_span(transfer(storage, mold), RANK)) return
#if __GNUC__ < 16
    is_accepted = check_component_pointer(transfer(storage, mold), subject, stat)
    if (.not. is_accepted) return
#endif
    extents = ARRAY_SHAPE
    allocate (copy(EXTENTS))
    copy(DIMENSIONS) = array
    view => copy
  end function

  subroutine RANKED(append_pointer)(tuple, array)
    class(*), intent(inout), target :: tuple(..)
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    type(tuplelog_tuple), pointer :: scalar
    call cast_to_tuple(tuple, scalar)
    if (RANKED(view_pointer)(array, "array", copy, view)) call RANKED(add)(scalar, view)
  end subroutine

  subroutine RANKED(put_pointer)(process, key, array, stat)
    class(*), intent(inout), target :: process(..)
    type(tuplelog_tuple), intent(in), target :: key
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    type(tuplelog_process), pointer :: scalar
    call cast_to_process(process, scalar)
    if (RANKED(view_pointer)(array, "array", copy, view, stat)) call RANKED(put)(scalar, key, view, stat)
  end subroutine

#ifdef PUTS_WITHOUT_COPY
  subroutine RANKED(append_allocated)(tuple, array)
    class(*), intent(inout), target :: tuple(..)
    ELEMENT, allocatable, intent(in) :: array(DIMENSIONS)
    type(tuplelog_tuple), pointer :: scalar
    call cast_to_tuple(tuple, scalar)
    call RANKED(add)(scalar, array)
  end subroutine

  subroutine RANKED(put_allocated)(process, key, array, stat)
    class(*), intent(inout), target :: process(..)
    type(tuplelog_tuple), intent(in), target :: key
    ELEMENT, allocatable, intent(in) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    type(tuplelog_process), pointer :: scalar
    call cast_to_process(process, scalar)
    call RANKED(put)(scalar, key, array, stat)
  end subroutine
#endif

  subroutine ADD_POINTER(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, 'the pointer of variable "' // trim(name) // '"', copy, view, stat)) &
      call ADD_BOUNDED(process, name, view, create_bounds(lbound(array, kind=int64)), stat)
  end subroutine

  subroutine RESTORE_ALLOCATED(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    if (allocated(array)) then
      call RESTORE_VARIABLE(process, name, array, stat)
    else
      call reject_argument('the array of variable "' // trim(name) // '" is not allocated', stat)
    end if
  end subroutine

  subroutine RESTORE_POINTER(process, name, array, stat)
    type(tuplelog_process), intent(inout) :: process
    character(*), intent(in) :: name
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, 'the pointer of variable "' // trim(name) // '"', copy, view, stat)) &
      call RESTORE_VARIABLE(process, name, view, stat)
    if (allocated(copy)) array = copy
  end subroutine

  subroutine RANKED(copy_field_allocated)(tuple, index, array, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(out), optional :: stat
    if (allocated(array)) then
      call RANKED(copy_field)(tuple, index, array, stat)
    else
      call reject_argument("array is not allocated", stat)
    end if
  end subroutine

  subroutine RANKED(copy_field_pointer)(tuple, index, array, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, "array", copy, view, stat)) &
      call RANKED(copy_field)(tuple, index, view, stat)
    if (allocated(copy)) array = copy
  end subroutine

  subroutine RANKED(broadcast_allocated)(process, array, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (allocated(array)) then
      call RANKED(broadcast)(process, array, root, group, stat)
    else
      call reject_argument("array is not allocated", stat)
    end if
  end subroutine

  subroutine RANKED(broadcast_pointer)(process, array, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, "array", copy, view, stat)) &
      call RANKED(broadcast)(process, view, root, group, stat)
    if (allocated(copy)) array = copy
  end subroutine

  subroutine RANKED(allreduce_allocated)(process, array, operation, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (allocated(array)) then
      call RANKED(allreduce)(process, array, operation, group, stat)
    else
      call reject_argument("array is not allocated", stat)
    end if
  end subroutine

  subroutine RANKED(allreduce_pointer)(process, array, operation, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, "array", copy, view, stat)) &
      call RANKED(allreduce)(process, view, operation, group, stat)
    if (allocated(copy)) array = copy
  end subroutine

  subroutine RANKED(reduce_allocated)(process, array, operation, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, allocatable, intent(inout) :: array(DIMENSIONS)
    integer, intent(in) :: operation
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (allocated(array)) then
      call RANKED(reduce)(process, array, operation, root, group, stat)
    else
      call reject_argument("array is not allocated", stat)
    end if
  end subroutine

  subroutine RANKED(reduce_pointer)(process, array, operation, root, group, stat)
    type(tuplelog_process), intent(inout) :: process
    ELEMENT, pointer :: array(DIMENSIONS), view(DIMENSIONS)
    integer, intent(in) :: operation
    integer, intent(in) :: root
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    ELEMENT, allocatable, target :: copy(DIMENSIONS)
    if (RANKED(view_pointer)(array, "array", copy, view, stat)) &
      call RANKED(reduce)(process, view, operation, root, group, stat)
    if (allocated(copy)) array = copy
  end subroutine
