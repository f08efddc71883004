!> Converts between `real32` and `real64`, without the floating-point traps of the program.
module tuplelog_real32
  use, intrinsic :: ieee_exceptions
  use, intrinsic :: iso_fortran_env, only: int64, real32, real64
  implicit none
  private
  public :: widen_real32, narrow_real64, overflows_real32, is_rounded_in_real32

contains

  real(real64) function widen_real32(number)
    real(real32), intent(in) :: number
    ! `volatile` keeps the conversion between the changes of the status.
    real(real32), volatile :: operand
    real(real64), volatile :: converted
    type(ieee_status_type) :: status
    call ieee_get_status(status)
    call ieee_set_halting_mode(ieee_all, .false.)
    operand = number
    converted = operand
    call ieee_set_status(status)
    widen_real32 = converted
  end function

  real(real32) function narrow_real64(number)
    real(real64), intent(in) :: number
    real(real64), volatile :: operand
    real(real32), volatile :: converted
    type(ieee_status_type) :: status
    call ieee_get_status(status)
    call ieee_set_halting_mode(ieee_all, .false.)
    operand = number
    converted = real(operand, real32)
    call ieee_set_status(status)
    narrow_real64 = converted
  end function

  !> These bits have the order of the magnitudes, and a comparison of them cannot trap.
  integer(int64) function get_magnitude_bits(number)
    real(real64), intent(in) :: number
    get_magnitude_bits = ibclr(transfer(number, 0_int64), 63)
  end function

  logical function is_finite(number)
    real(real64), intent(in) :: number
    is_finite = get_magnitude_bits(number) <= get_magnitude_bits(huge(number))
  end function

  logical function overflows_real32(number)
    real(real64), intent(in) :: number
    overflows_real32 = get_magnitude_bits(number) > get_magnitude_bits(real(huge(0.0_real32), real64))
    if (overflows_real32) overflows_real32 = is_finite(number)
  end function

  logical function is_rounded_in_real32(number)
    real(real64), intent(in) :: number
    is_rounded_in_real32 = is_finite(number)
    if (is_rounded_in_real32) is_rounded_in_real32 = &
      get_magnitude_bits(widen_real32(narrow_real64(number))) /= get_magnitude_bits(number)
  end function
end module
