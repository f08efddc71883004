!> Converts between `real32` and `real64`, in integer arithmetic. The hardware would trap, round or flush to
!> zero as the mode of the program says, and would quiet a signalling NaN.
module tuplelog_real32
  use, intrinsic :: iso_fortran_env, only: int32, int64, real32, real64
  implicit none
  private
  public :: widen_real32, narrow_real64, overflows_real32, is_rounded_in_real32

  !> What `real64` has more: the bits of the fraction, and the bias of the exponent.
  integer, parameter :: extra_bits = 52 - 23, extra_bias = 1023 - 127

contains

  real(real64) function widen_real32(number)
    real(real32), intent(in) :: number
    integer(int64) :: bits, biased_exponent, significand
    integer :: shift
    bits = transfer(number, 0_int32)
    biased_exponent = ibits(bits, 23, 8)
    significand = ibits(bits, 0, 23)
    if (biased_exponent == 255) then
      biased_exponent = 2047
    else if (biased_exponent > 0) then
      biased_exponent = biased_exponent + extra_bias
    else if (significand > 0) then
      ! The highest bit of a subnormal becomes the implicit one.
      shift = leadz(significand) - (63 - 23)
      significand = ibclr(shiftl(significand, shift), 23)
      biased_exponent = 1 - shift + extra_bias
    end if
    bits = ior(shiftl(ibits(bits, 31, 1), 63), ior(shiftl(biased_exponent, 52), shiftl(significand, extra_bits)))
    widen_real32 = transfer(bits, widen_real32)
  end function

  !> Rounds to nearest, and a tie to even.
  real(real32) function narrow_real64(number)
    real(real64), intent(in) :: number
    integer(int64), parameter :: infinity_bits = shiftl(255_int64, 23)
    integer(int64) :: bits, magnitude, biased_exponent, significand
    integer :: shift
    bits = transfer(number, 0_int64)
    biased_exponent = ibits(bits, 52, 11) - extra_bias
    significand = ibits(bits, 0, 52)
    if (.not. is_finite(number)) then
      magnitude = infinity_bits + shiftr(significand, extra_bits)
      if (significand > 0 .and. magnitude == infinity_bits) magnitude = ibset(magnitude, 22)
    else
      significand = ibset(significand, 52)
      shift = int(min(extra_bits + max(1 - biased_exponent, 0_int64), 60_int64))
      significand = shiftr(significand + maskr(shift - 1, int64) + ibits(significand, shift, 1), shift)
      ! The implicit bit, or a carry into it, increments the exponent.
      magnitude = min(shiftl(max(biased_exponent - 1, 0_int64), 23) + significand, infinity_bits)
    end if
    narrow_real64 = transfer(ior(int(magnitude, int32), shiftl(int(ibits(bits, 63, 1), int32), 31)), narrow_real64)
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
