!> Refuses bytes that may hold an address.
!>
!> `transfer` copies the address in an allocatable or pointer component instead of its value, and the
!> result has no type left to check. An address looks like any integer, so the program must declare
!> that it has none. Declared bytes are still searched for an array descriptor of gfortran: a valid
!> type word, an offset that agrees with the bounds, and an address that this process has mapped.
module tuplelog_raw_bytes
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int8, int64
  use tuplelog_errors
  implicit none
  private
  public :: check_raw_bytes

  !> The words are the address, the offset, the element length, the type word and the span.
  integer(int64), parameter :: header_bytes = 40
  !> The words are the stride, the lower bound and the upper bound.
  integer(int64), parameter :: dimension_bytes = 24
  !> The type word has 4 zero bytes, the rank, the type code, and 2 zero bytes.
  integer(int64), parameter :: rank_offset = 28
  integer, parameter :: max_rank = 15, max_type_code = 7
  integer, parameter :: block_bytes = 4096

  interface
    integer(c_int) function c_getpagesize() bind(c, name="getpagesize")
      import
    end function

    integer(c_int) function c_mincore(address, length, residency) bind(c, name="mincore")
      import
      integer(c_intptr_t), value :: address
      integer(c_size_t), value :: length
      integer(c_int8_t), intent(out) :: residency
    end function
  end interface

contains

  !> Returns whether `bytes` may be stored, and otherwise reports an invalid argument.
  logical function check_raw_bytes(bytes, is_plain_data, stat) result(is_accepted)
    integer(int8), intent(in), contiguous :: bytes(:)
    logical, intent(in), optional :: is_plain_data
    integer, intent(out), optional :: stat
    logical :: is_declared
    is_declared = .false.
    if (present(is_plain_data)) is_declared = is_plain_data
    is_accepted = .false.
    if (.not. is_declared .and. size(bytes, kind=int64) >= storage_size(c_null_ptr) / 8) then
      call reject_argument( &
        "bytes may hold the address of an allocatable or pointer component instead of its value; " // &
        "add each component as a variable or a field, or pass is_plain_data=.true. if there is none", &
        stat)
    else if (contains_descriptor(bytes)) then
      call reject_argument( &
        "the bytes hold the address of an allocatable or pointer component, not its elements; " // &
        "instead of a transfer of the type, add each component as a variable or a field", stat)
    else
      is_accepted = .true.
    end if
  end function

  !> The program is paused meanwhile, so a loop that the compiler vectorizes rules out most blocks.
  logical function contains_descriptor(bytes) result(is_found)
    integer(int8), intent(in), contiguous :: bytes(:)
    integer(int64) :: first, position
    integer(int8) :: rank, type_code, match_flag
    is_found = .false.
    do first = 1, size(bytes, kind=int64), block_bytes
      if (first + rank_offset + block_bytes + 3 <= size(bytes, kind=int64)) then
        match_flag = 0
        do position = first + rank_offset, first + rank_offset + block_bytes - 1
          rank = merge(bytes(position), 0_int8, bytes(position) <= max_rank)
          type_code = merge(bytes(position + 1), 0_int8, bytes(position + 1) <= max_type_code)
          match_flag = ior(match_flag, iand(merge(1_int8, 0_int8, min(rank, type_code) > 0), &
                         merge(1_int8, 0_int8, ior(bytes(position + 2), bytes(position + 3)) == 0)))
        end do
        if (match_flag == 0) cycle
      end if
      is_found = search_block(bytes, first)
      if (is_found) return
    end do
  end function

  !> Returns whether a descriptor starts in the `block_bytes` from `start`.
  logical function search_block(bytes, start) result(is_found)
    integer(int8), intent(in), contiguous :: bytes(:)
    integer(int64), intent(in) :: start
    integer(int64) :: first, last
    integer :: rank, type_code
    is_found = .false.
    ! A type may follow a 32-bit value in a concatenation, so it need not be aligned to 8 bytes.
    do first = start, min(start + block_bytes - 1, size(bytes, kind=int64) - header_bytes), 4
      if (bytes(first + rank_offset + 3) /= 0) cycle
      rank = bytes(first + rank_offset)
      type_code = bytes(first + rank_offset + 1)
      if (rank < 1 .or. rank > max_rank .or. type_code < 1 .or. type_code > max_type_code) cycle
      last = first + header_bytes + rank * dimension_bytes - 1
      if (last > size(bytes, kind=int64)) cycle
      if (any(bytes(first + rank_offset + [-4, -3, -2, -1, 2]) /= 0)) cycle
      is_found = is_descriptor(transfer(bytes(first:last), [0_int64]))
      if (is_found) return
    end do
  end function

  logical function is_descriptor(words)
    integer(int64), intent(in) :: words(:)
    integer(int64), parameter :: max_stride = 2_int64**32, max_bound = 2_int64**26
    integer(int64) :: page
    integer(c_int8_t) :: residency
    is_descriptor = .false.
    associate (address => words(1), offset => words(2), strides => words(6::3), &
               lower_bounds => words(7::3))
      ! These limits keep the sum within 64 bits.
      if (any(strides == 0 .or. strides > max_stride .or. strides < -max_stride)) return
      if (any(lower_bounds > max_bound .or. lower_bounds < -max_bound)) return
      if (address <= 0 .or. offset /= -sum(strides * lower_bounds)) return
      page = address - mod(address, int(c_getpagesize(), int64))
    end associate
    is_descriptor = c_mincore(page, 1_c_size_t, residency) == 0
  end function
end module
