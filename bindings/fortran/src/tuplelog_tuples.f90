!> Tuples and templates that own their fields, and their conversion to and from those of C.
module tuplelog_tuples
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use tuplelog_c_api
  use tuplelog_errors
  use tuplelog_raw_bytes
  use tuplelog_real32
  implicit none
  private
  public :: tuplelog_tuple, tuplelog_fields, tuplelog_add, tuplelog_get, tuplelog_field_count
  public :: append_field, get_field, view_fields, view_tuples, view_match, copy_match, copy_matches
  public :: view_value, get_field_type, copy_values, copy_only_value, add_bytes

  integer(c_size_t), parameter :: max_tuple_bytes = 4_c_size_t * 2**30

  !> A template field that accepts any value of a type.
  type, public :: tuplelog_wildcard
    integer(c_int32_t) :: field_type
  end type

  type(tuplelog_wildcard), parameter, public :: &
    tuplelog_any = tuplelog_wildcard(tuplelog_type_any), &
    tuplelog_any_int = tuplelog_wildcard(tuplelog_type_int), &
    tuplelog_any_float = tuplelog_wildcard(tuplelog_type_float), &
    tuplelog_any_bool = tuplelog_wildcard(tuplelog_type_bool), &
    tuplelog_any_str = tuplelog_wildcard(tuplelog_type_str), &
    tuplelog_any_bytes = tuplelog_wildcard(tuplelog_type_bytes), &
    tuplelog_any_array = tuplelog_wildcard(tuplelog_type_array)

  !> The pointers in `header` are stale. `view_fields` sets them, so that assignment may copy a tuple.
  type :: owned_field
    type(c_field) :: header
    integer(int8), allocatable :: data(:)
    integer(int64), allocatable :: extents(:)
  end type

  !> A tuple or a template. A call that finds no match returns one without fields.
  type :: tuplelog_tuple
    private
    type(owned_field), allocatable :: fields(:)
  end type

  !> Appends a copy of a scalar, a wildcard, bytes or an array to a tuple.
  interface tuplelog_add
    module procedure add_scalar
    subroutine tuplelog_add_bytes(tuple, bytes, is_plain_data)
      import
      type(tuplelog_tuple), intent(inout) :: tuple
      integer(int8), intent(in), contiguous :: bytes(:)
      logical, intent(in), optional :: is_plain_data
    end subroutine
  end interface

  !> Copies a field, counted from 1, to a scalar or to allocatable bytes or an allocatable array.
  interface tuplelog_get
    module procedure get_scalar, get_bytes
  end interface

contains

  !> Returns a tuple or template of scalars and wildcards. `tuplelog_add` appends more.
  function tuplelog_fields(field1, field2, field3, field4, field5, field6) result(tuple)
    class(*), intent(in), optional :: field1, field2, field3, field4, field5, field6
    type(tuplelog_tuple) :: tuple
    allocate (tuple%fields(0))
    if (present(field1)) call add_scalar(tuple, field1)
    if (present(field2)) call add_scalar(tuple, field2)
    if (present(field3)) call add_scalar(tuple, field3)
    if (present(field4)) call add_scalar(tuple, field4)
    if (present(field5)) call add_scalar(tuple, field5)
    if (present(field6)) call add_scalar(tuple, field6)
  end function

  pure integer function tuplelog_field_count(tuple)
    type(tuplelog_tuple), intent(in) :: tuple
    tuplelog_field_count = 0
    if (allocated(tuple%fields)) tuplelog_field_count = size(tuple%fields)
  end function

  subroutine add_scalar(tuple, value)
    type(tuplelog_tuple), intent(inout) :: tuple
    class(*), intent(in) :: value
    character(:), allocatable, target :: text
    character(24) :: subject
    type(c_field) :: field
    select type (value)
    type is (integer(int32))
      field = c_field(tuplelog_type_int, integer=value)
    type is (integer(int64))
      field = c_field(tuplelog_type_int, integer=value)
    type is (real(real32))
      field = c_field(tuplelog_type_float, real=widen_real32(value))
    type is (real(real64))
      field = c_field(tuplelog_type_float, real=value)
    type is (logical)
      field = c_field(tuplelog_type_bool, integer=merge(1, 0, value))
    type is (character(*))
      text = trim(value) // c_null_char
      field = c_field(tuplelog_type_str, data=c_loc(text), length=len(text) - 1)
    type is (tuplelog_wildcard)
      field = c_field(value%field_type, is_wildcard=.true.)
    class default
      write (subject, '(a, i0)') "field ", tuplelog_field_count(tuple) + 1
      call stop_with_error(trim(subject) // &
        " must be an integer or real of 32 or 64 bits, a logical, a character or a wildcard")
    end select
    call append_field(tuple, field)
  end subroutine

  subroutine add_bytes(tuple, length, bytes, is_plain_data)
    type(tuplelog_tuple), intent(inout) :: tuple
    integer(c_size_t), intent(in) :: length
    integer(int8), intent(in), target :: bytes(length)
    logical, intent(in), optional :: is_plain_data
    type(c_field) :: field
    if (.not. check_raw_bytes(bytes, is_plain_data)) return
    field = c_field(tuplelog_type_bytes, length=length)
    if (field%length > 0) field%data = c_loc(bytes)
    call append_field(tuple, field)
  end subroutine

  !> Appends a copy of `field` and of what it points to.
  subroutine append_field(tuple, field)
    type(tuplelog_tuple), intent(inout) :: tuple
    type(c_field), intent(in) :: field
    type(owned_field), allocatable :: fields(:)
    integer :: i
    allocate (fields(tuplelog_field_count(tuple) + 1))
    do i = 1, size(fields) - 1
      fields(i)%header = tuple%fields(i)%header
      call move_alloc(tuple%fields(i)%data, fields(i)%data)
      call move_alloc(tuple%fields(i)%extents, fields(i)%extents)
    end do
    if (field%field_type == tuplelog_type_array .and. field%length > max_tuple_bytes) then
      ! The call that gets the tuple refuses this length, and a copy might not fit in memory.
      fields(size(fields))%header = c_field(tuplelog_type_array, length=field%length)
    else
      call copy_field(field, fields(size(fields)))
    end if
    call move_alloc(fields, tuple%fields)
  end subroutine

  subroutine copy_field(field, copy)
    type(c_field), intent(in) :: field
    type(owned_field), intent(out) :: copy
    integer(int8), pointer, contiguous :: data(:)
    integer(int64), pointer :: extents(:)
    copy%header = field
    if (field%length > 0) then
      call c_f_pointer(field%data, data, [field%length])
      copy%data = data
    end if
    if (field%rank > 0) then
      call c_f_pointer(field%shape, extents, [field%rank])
      copy%extents = extents
    end if
  end subroutine

  subroutine get_scalar(tuple, index, value, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    class(*), intent(inout) :: value
    integer, intent(out), optional :: stat
    type(c_field) :: field
    select type (value)
    type is (integer(int32))
      if (.not. get_field(tuple, index, tuplelog_type_int, field, stat)) return
      if (field%integer > huge(value) .or. field%integer < -1_int64 - huge(value)) then
        call reject_argument("the field does not fit in 32 bits; use an integer(int64)", stat)
        return
      end if
      value = int(field%integer, int32)
    type is (integer(int64))
      if (get_field(tuple, index, tuplelog_type_int, field, stat)) value = field%integer
    type is (real(real32))
      if (.not. get_field(tuple, index, tuplelog_type_float, field, stat)) return
      if (overflows_real32(field%real)) then
        call reject_argument("the field overflows a real(real32); use a real(real64)", stat)
        return
      end if
      value = narrow_real64(field%real)
    type is (real(real64))
      if (get_field(tuple, index, tuplelog_type_float, field, stat)) value = field%real
    type is (logical)
      if (get_field(tuple, index, tuplelog_type_bool, field, stat)) value = field%integer /= 0
    type is (character(*))
      if (.not. get_field(tuple, index, tuplelog_type_str, field, stat)) return
      if (field%length > len(value)) then
        call reject_argument("the field is longer than the character variable; use a longer one", stat)
        return
      end if
      value = ""
      if (field%length > 0) value(:field%length) = transfer(tuple%fields(index)%data, value)
    class default
      call reject_argument("a field can be copied to an integer, real, logical or character", stat)
    end select
  end subroutine

  subroutine get_bytes(tuple, index, bytes, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    integer(int8), allocatable, intent(inout) :: bytes(:)
    integer, intent(out), optional :: stat
    type(c_field) :: field
    if (.not. get_field(tuple, index, tuplelog_type_bytes, field, stat)) return
    if (allocated(bytes)) deallocate (bytes)
    allocate (bytes(field%length))
    if (field%length > 0) bytes(:) = tuple%fields(index)%data
  end subroutine

  !> Borrows field `index`, and returns whether it exists and has `field_type`.
  logical function get_field(tuple, index, field_type, field, stat)
    type(tuplelog_tuple), intent(in), target :: tuple
    integer, intent(in) :: index
    integer(c_int), intent(in) :: field_type
    type(c_field), intent(out) :: field
    integer, intent(out), optional :: stat
    type(c_field), target :: fields(tuplelog_field_count(tuple) + 1)
    integer(c_int) :: status
    fields(:size(fields) - 1) = view_fields(tuple)
    status = c_get_field(c_tuple(c_loc(fields), size(fields) - 1), index - 1_c_size_t, &
                         field_type, field)
    call report_status(status, stat)
    get_field = status == tuplelog_status_ok
  end function

  !> Returns fields that point into `tuple`, which must have the `target` attribute in the caller.
  function view_fields(tuple) result(fields)
    type(tuplelog_tuple), intent(in), target :: tuple
    type(c_field) :: fields(tuplelog_field_count(tuple))
    integer :: i
    do i = 1, size(fields)
      fields(i) = tuple%fields(i)%header
      if (allocated(tuple%fields(i)%data)) fields(i)%data = c_loc(tuple%fields(i)%data)
      if (fields(i)%rank > 0) fields(i)%shape = c_loc(tuple%fields(i)%extents)
    end do
  end function

  !> Sets `views`, which point into `fields`, which point into `tuples`.
  subroutine view_tuples(tuples, fields, views)
    type(tuplelog_tuple), intent(in), target :: tuples(:)
    type(c_field), allocatable, target, intent(out) :: fields(:)
    type(c_tuple), allocatable, intent(out) :: views(:)
    integer :: i, first, count
    allocate (fields(1 + sum([(tuplelog_field_count(tuples(i)), i=1, size(tuples))])))
    allocate (views(size(tuples)))
    first = 1
    do i = 1, size(tuples)
      count = tuplelog_field_count(tuples(i))
      fields(first:first + count - 1) = view_fields(tuples(i))
      views(i) = c_tuple(c_loc(fields(first)), count)
      first = first + count
    end do
  end subroutine

  !> Copies the tuples of `matches`, and frees them. If `stat` is a refusal, `tuples` is unchanged. The same
  !> holds for `copy_match` and `copy_values`.
  subroutine copy_matches(matches, tuples, stat)
    type(c_matches), intent(inout) :: matches
    type(tuplelog_tuple), allocatable, intent(inout) :: tuples(:)
    integer, intent(in), optional :: stat
    type(c_field), pointer :: fields(:)
    integer :: i, j
    if (is_refused(stat)) return
    if (allocated(tuples)) deallocate (tuples)
    allocate (tuples(matches%tuple_count))
    do i = 1, size(tuples)
      fields => view_match(matches, i)
      allocate (tuples(i)%fields(size(fields)))
      do j = 1, size(fields)
        call copy_field(fields(j), tuples(i)%fields(j))
      end do
    end do
    call c_free_matches(matches)
  end subroutine

  !> Copies the only tuple of `matches`, if there is one, and frees it.
  subroutine copy_match(matches, tuple, stat)
    type(c_matches), intent(inout) :: matches
    type(tuplelog_tuple), intent(inout) :: tuple
    integer, intent(in), optional :: stat
    type(tuplelog_tuple), allocatable :: tuples(:)
    if (is_refused(stat)) return
    if (allocated(tuple%fields)) deallocate (tuple%fields)
    call copy_matches(matches, tuples)
    if (size(tuples) > 0) call move_alloc(tuples(1)%fields, tuple%fields)
  end subroutine

  !> Returns the field for a scalar, or the one field of a tuple. `storage` holds its data.
  type(c_field) function view_value(value, storage)
    class(*), intent(in) :: value
    type(tuplelog_tuple), intent(out), target :: storage
    type(c_field) :: fields(1)
    select type (value)
    type is (tuplelog_tuple)
      if (tuplelog_field_count(value) /= 1) &
        call stop_with_error("a tuple that is passed as a value must have 1 field")
      storage = value
    class default
      call add_scalar(storage, value)
    end select
    fields = view_fields(storage)
    view_value = fields(1)
  end function

  !> Returns the type of the fields that can be copied to `value`, without reading it.
  integer(c_int) function get_field_type(value)
    class(*), intent(in) :: value
    select type (value)
    type is (integer(int32))
      get_field_type = tuplelog_type_int
    type is (integer(int64))
      get_field_type = tuplelog_type_int
    type is (real(real32))
      get_field_type = tuplelog_type_float
    type is (real(real64))
      get_field_type = tuplelog_type_float
    type is (logical)
      get_field_type = tuplelog_type_bool
    type is (character(*))
      get_field_type = tuplelog_type_str
    class default
      get_field_type = tuplelog_type_any
    end select
  end function

  !> Copies the one field of each tuple of `matches` to a field of `values`, and frees `matches`.
  subroutine copy_values(matches, values, stat)
    type(c_matches), intent(inout) :: matches
    type(tuplelog_tuple), intent(inout) :: values
    integer, intent(in), optional :: stat
    type(c_field), pointer :: fields(:)
    integer :: i
    if (is_refused(stat)) return
    if (allocated(values%fields)) deallocate (values%fields)
    allocate (values%fields(matches%tuple_count))
    do i = 1, size(values%fields)
      fields => view_match(matches, i)
      call copy_field(fields(1), values%fields(i))
    end do
    call c_free_matches(matches)
  end subroutine

  !> Copies the one field in `matches` to a scalar or a tuple, and frees it. After a failed call it
  !> changes nothing.
  subroutine copy_only_value(matches, value, stat)
    type(c_matches), intent(inout) :: matches
    class(*), intent(inout) :: value
    integer, intent(inout), optional :: stat
    type(tuplelog_tuple) :: tuple
    if (matches%tuple_count == 0) return
    select type (value)
    type is (tuplelog_tuple)
      call copy_values(matches, value)
    class default
      call copy_values(matches, tuple)
      call get_scalar(tuple, 1, value, stat)
    end select
  end subroutine

  !> Returns the fields of tuple `index` of `matches`.
  function view_match(matches, index) result(fields)
    type(c_matches), intent(in) :: matches
    integer, intent(in) :: index
    type(c_field), pointer :: fields(:)
    type(c_tuple), pointer :: views(:)
    call c_f_pointer(matches%tuples, views, [matches%tuple_count])
    call c_f_pointer(views(index)%fields, fields, [views(index)%field_count])
  end function
end module
