!> The array descriptors of gfortran.
!>
!> The `span` of a pointer to a component, as in `view => cells%height`, is the size of the derived
!> type. An assumed-shape dummy argument ignores it, and so has the wrong elements. But gfortran 12
!> leaves `span` undefined in an array that `a = reshape(...)` has allocated, and copies it from there
!> to pointers and `associate` names.
module tuplelog_descriptors
  use, intrinsic :: iso_c_binding, only: c_f_pointer, c_loc, c_ptr
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use tuplelog_calls, only: tuplelog_process
  use tuplelog_collectives, only: tuplelog_group
  use tuplelog_errors
  use tuplelog_memory
  use tuplelog_tuples, only: tuplelog_tuple
  implicit none
  private
  public :: has_component_span, check_component_pointer, check_span, cast_to_tuple, cast_to_process
  public :: forward_append, forward_put, forward_copy, forward_collective, forward_reduce

  !> The layout of gfortran 8 and later. Each dimension is a stride, a lower and an upper bound.
  type, public :: gfortran_descriptor
    integer(int64) :: address, offset, element_length, type_word, span
    integer(int64) :: dimensions(3, 4)
  end type

contains

  !> Returns whether the elements of `descriptor` can be the components of an array of a derived type
  !> with the size `span`. Otherwise `span` is the element length, or is undefined or irrelevant.
  logical function has_component_span(descriptor, rank)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(in) :: rank
    real(real64), parameter :: max_array_bytes = 2.0_real64**47
    integer(int64) :: steps(rank), first_address, last_address
    has_component_span = has_parent_type(descriptor)
    if (has_component_span) return
    associate (span => descriptor%span, element_length => descriptor%element_length)
      if (span <= element_length .or. mod(span, max(element_length, 1_int64)) /= 0) return
      steps = descriptor%dimensions(3, :rank) - descriptor%dimensions(2, :rank)
      if (any(steps < 0) .or. all(steps == 0)) return
      steps = steps * descriptor%dimensions(1, :rank)
      if (real(span, real64) * real(sum(abs(steps)), real64) > max_array_bytes) return
      first_address = descriptor%address + span * sum(min(steps, 0_int64))
      last_address = descriptor%address + span * sum(max(steps, 0_int64))
    end associate
    has_component_span = is_mapped(first_address, last_address)
  end function

  !> `view => cells%height` copies the type and the element length too, if `cells` has a descriptor.
  logical function has_parent_type(descriptor)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer(int64), parameter :: complex_type = 4, derived_type = 5, class_type = 7
    has_parent_type = any(ibits(descriptor%type_word, 40, 8) == [complex_type, derived_type, class_type])
  end function

  !> Refuses a pointer with `has_component_span` whose `span` may also be undefined. Only an array on
  !> the heap can have such a `span`.
  logical function check_component_pointer(descriptor, subject, stat) result(is_accepted)
    type(gfortran_descriptor), intent(in) :: descriptor
    character(*), intent(in) :: subject
    integer, intent(out), optional :: stat
    is_accepted = has_parent_type(descriptor) .and. descriptor%span == descriptor%element_length
    if (.not. is_accepted) is_accepted = is_static(descriptor%address)
    if (.not. is_accepted) is_accepted = is_on_stack(descriptor%address)
    if (.not. is_accepted) call reject_argument(subject // ' refers either to a component or to ' // &
      'an array whose stride gfortran has left undefined; pass the component or the array itself', stat)
  end function

  !> Refuses a section of a pointer to a component. An `associate` name with an undefined `span` can
  !> have the same descriptor, so `span` cannot serve as a stride.
  logical function check_span(descriptor, rank, subject, stat) result(is_accepted)
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(in) :: rank
    character(*), intent(in) :: subject
    integer, intent(out), optional :: stat
    is_accepted = .not. has_component_span(descriptor, rank)
    if (.not. is_accepted) call reject_argument(subject // ' may be a section of a pointer to a ' // &
      'component, which gfortran passes with the wrong stride; pass a pointer or a copy', stat)
  end function

  !> Does the work of `select rank` and `select type`, of which gfortran has the first from version 10.
  subroutine cast_to_tuple(argument, tuple)
    class(*), intent(inout), target :: argument(..)
    type(tuplelog_tuple), pointer, intent(out) :: tuple
    type(tuplelog_tuple) :: mold
    if (rank(argument) /= 0 .or. .not. same_type_as(argument, mold)) &
      call stop_with_error("tuple must be a scalar tuplelog_tuple")
    call c_f_pointer(get_address(argument), tuple)
  end subroutine

  !> Like `cast_to_tuple`.
  subroutine cast_to_process(argument, process)
    class(*), intent(inout), target :: argument(..)
    type(tuplelog_process), pointer, intent(out) :: process
    type(tuplelog_process) :: mold
    if (rank(argument) /= 0 .or. .not. same_type_as(argument, mold)) &
      call stop_with_error("process must be a scalar tuplelog_process")
    call c_f_pointer(get_address(argument), process)
  end subroutine

  !> `c_loc` accepts no polymorphic argument.
  type(c_ptr) function get_address(argument)
    type(*), target :: argument(..)
    get_address = c_loc(argument)
  end function

  integer function convert_integer(value, name)
    class(*), intent(in) :: value
    character(*), intent(in) :: name
    convert_integer = 0
    select type (value)
    type is (integer)
      convert_integer = value
    class default
      call stop_with_error(name // " must be a default integer")
    end select
  end function

  !> Calls `add_array`, whose second argument is the assumed-shape array that `descriptor` describes.
  !> The caller has copied or refused an array whose `span` matters.
  subroutine forward_append(add_array, tuple, descriptor)
    external :: add_array
    type(tuplelog_tuple), intent(inout) :: tuple
    type(gfortran_descriptor), intent(in) :: descriptor
    call add_array(tuple, descriptor)
  end subroutine

  subroutine forward_put(put_array, process, key, descriptor, stat)
    external :: put_array
    type(tuplelog_process), intent(inout) :: process
    type(tuplelog_tuple), intent(in), target :: key
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(out), optional :: stat
    call put_array(process, key, descriptor, stat)
  end subroutine

  !> Calls `copy_field`, whose third argument is the assumed-shape array that `descriptor` describes.
  subroutine forward_copy(copy_field, rank, tuple, index, descriptor, stat)
    external :: copy_field
    integer, intent(in) :: rank
    type(tuplelog_tuple), intent(in), target :: tuple
    class(*), intent(in) :: index
    type(gfortran_descriptor), intent(in) :: descriptor
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call copy_field(tuple, convert_integer(index, "index"), descriptor, stat)
  end subroutine

  !> Like `forward_copy`, for a collective whose `argument` is its root or its operation.
  subroutine forward_collective(collective, rank, process, descriptor, argument, group, stat)
    external :: collective
    integer, intent(in) :: rank
    type(tuplelog_process), intent(inout) :: process
    type(gfortran_descriptor), intent(in) :: descriptor
    class(*), intent(in) :: argument
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call collective(process, descriptor, convert_integer(argument, "root or operation"), group, stat)
  end subroutine

  subroutine forward_reduce(reduce_array, rank, process, descriptor, operation, root, group, stat)
    external :: reduce_array
    integer, intent(in) :: rank, root
    type(tuplelog_process), intent(inout) :: process
    type(gfortran_descriptor), intent(in) :: descriptor
    class(*), intent(in) :: operation
    type(tuplelog_group), intent(in), optional :: group
    integer, intent(out), optional :: stat
    if (check_span(descriptor, rank, "array", stat)) &
      call reduce_array(process, descriptor, convert_integer(operation, "operation"), root, group, stat)
  end subroutine
end module
