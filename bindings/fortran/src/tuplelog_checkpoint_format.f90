!> The stored form of a checkpoint that is a tuple: `magic`, and then for each field a header, the
!> extents and the data. The header and the extents are 64-bit words.
module tuplelog_checkpoint_format
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real64
  use tuplelog_c_api
  use tuplelog_errors
  use tuplelog_tuples
  implicit none
  private
  public :: encode_fields, decode_tuple

  integer(int8), parameter :: magic(8) = transfer("TLTUPLE1", [0_int8])
  integer(int64), parameter :: header_word_count = 7

contains

  subroutine encode_fields(fields, bytes)
    type(c_field), intent(in) :: fields(:)
    integer(int8), allocatable, intent(out) :: bytes(:)
    integer(int64) :: header(header_word_count), offset
    integer(int64), pointer :: extents(:)
    integer(int8), pointer, contiguous :: data(:)
    integer :: i
    if (size(fields) == 0 .or. any(fields%is_wildcard)) &
      call stop_with_error("a checkpoint must have at least 1 field, and no wildcard")
    allocate (bytes(size(magic) + sum(8 * (header_word_count + fields%rank) + fields%length)))
    offset = size(magic)
    bytes(:offset) = magic
    do i = 1, size(fields)
      associate (field => fields(i))
        header = [integer(int64) :: field%field_type, field%element_type, field%order, &
                  field%integer, transfer(field%real, 0_int64), field%length, field%rank]
        call write_bytes(transfer(header, [0_int8]))
        if (field%rank > 0) then
          call c_f_pointer(field%shape, extents, [field%rank])
          call write_bytes(transfer(extents, [0_int8]))
        end if
        if (field%length > 0) then
          call c_f_pointer(field%data, data, [field%length])
          call write_bytes(data)
        end if
      end associate
    end do
  contains
    subroutine write_bytes(source)
      integer(int8), intent(in), contiguous :: source(:)
      bytes(offset + 1:offset + size(source, kind=int64)) = source
      offset = offset + size(source, kind=int64)
    end subroutine
  end subroutine

  subroutine decode_tuple(bytes, tuple)
    integer(int8), intent(in), contiguous, target :: bytes(:)
    type(tuplelog_tuple), intent(out) :: tuple
    integer(int64), allocatable, target :: header(:), extents(:)
    integer(int64) :: offset
    type(c_field) :: field
    logical :: is_tuple
    offset = size(magic)
    is_tuple = size(bytes, kind=int64) > offset
    if (is_tuple) is_tuple = all(bytes(:offset) == magic)
    if (.not. is_tuple) &
      call stop_with_error("the checkpoint is not a tuple; restore it to an integer(int8) array")
    do while (offset < size(bytes, kind=int64))
      call read_words(header_word_count, header)
      field = c_field(int(header(1), int32), element_type=int(header(2), int32), &
                      order=int(header(3), int32), integer=header(4), &
                      real=transfer(header(5), 0.0_real64), length=header(6), rank=header(7))
      call read_words(field%rank, extents)
      if (field%rank > 0) field%shape = c_loc(extents)
      if (field%length > 0) field%data = c_loc(bytes(offset + 1))
      call append_field(tuple, field)
      offset = offset + field%length
    end do
  contains
    subroutine read_words(word_count, words)
      integer(int64), intent(in) :: word_count
      integer(int64), allocatable, intent(out) :: words(:)
      words = transfer(bytes(offset + 1:offset + 8 * word_count), [0_int64], word_count)
      offset = offset + 8 * word_count
    end subroutine
  end subroutine
end module
