! Seeded arrays of every element type and rank, with any bounds and strides, through a put, a
! collective and a checkpoint. Each comes back with its elements and bounds, or is refused.
! It runs as two ranks, which draw the same arrays.
program properties
  use, intrinsic :: iso_c_binding, only: c_bool
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use tuplelog
  implicit none
  integer, parameter :: seed_count = 6
  type(tuplelog_process) :: process
  ! The bounds of an array, and the first index, last index and step of a section of it.
  integer :: l(4), u(4), f(4), e(4), s(4)
  integer :: seed, stat, seed_length, i
  character(32) :: case_name
  real(real64), allocatable :: numbers(:)

  call random_seed(size=seed_length)
  call tuplelog_open(process)
  do seed = 1, seed_count
    call random_seed(put=[(seed * 7919 + i, i=1, seed_length)])
#define OPERATION tuplelog_operation_sum
#define ELEMENT integer(int32)
#define ELEMENTS int(numbers * 1d9, int32)
#include "properties_ranks.inc"
#define ELEMENT integer(int64)
#define ELEMENTS int(numbers * 1d18, int64)
#include "properties_ranks.inc"
#define ELEMENT real(real32)
#define ELEMENTS real(numbers, real32)
#include "properties_ranks.inc"
#define ELEMENT real(real64)
#define ELEMENTS numbers
#include "properties_ranks.inc"
#undef OPERATION
#define OPERATION tuplelog_operation_or
#define ELEMENT logical
#define ELEMENTS numbers > 0.5
#include "properties_ranks.inc"
#define ELEMENT logical(c_bool)
#define ELEMENTS logical(numbers > 0.5, c_bool)
#include "properties_ranks.inc"
  end do
  call tuplelog_finish(process)
  deallocate (numbers)

contains

  integer function draw_integer(first, last)
    integer, intent(in) :: first, last
    real(real64) :: number
    call random_number(number)
    draw_integer = first + int(number * (last - first + 1))
  end function

  !> The lower bounds are all 0, all 1 or mixed, and an extent may be 0.
  subroutine generate_case(rank)
    integer, intent(in) :: rank
    integer :: j
    write (case_name, '(a, i0, a, i0)') "seed ", seed, ", rank ", rank
    l = draw_integer(0, 2)
    if (l(1) == 2) l = [(draw_integer(-5, 5), j=1, 4)]
    u = l + [(min(draw_integer(0, 30), draw_integer(1, 7)), j=1, 4)] - 1
    s = [(draw_integer(1, 2) * (2 * draw_integer(0, 1) - 1), j=1, 4)]
    f = merge(l, u, s > 0)
    e = merge(u, l, s > 0)
    if (allocated(numbers)) deallocate (numbers)
    allocate (numbers(product(u(:rank) - l(:rank) + 1)))
    call random_number(numbers)
  end subroutine

  subroutine expect_true(condition, subject)
    logical, intent(in) :: condition
    character(*), intent(in) :: subject
    if (.not. condition) print '(3a)', trim(case_name), ": wrong ", subject
    if (.not. condition) error stop 1
  end subroutine
end program
