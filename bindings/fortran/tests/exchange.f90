! Puts a 1000 x 6 array and a mask, and checks those of each language in the arguments.
program exchange
  use, intrinsic :: iso_fortran_env, only: real64
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  real(real64) :: expected(1000, 6)
  real(real64), allocatable :: actual(:, :)
  logical, allocatable :: mask(:, :)
  character(16) :: language
  integer :: row, column, i

  forall (row=1:1000, column=1:6) expected(row, column) = (row - 1) + (column - 1) / 8.0_real64
  call tuplelog_open(process)
  call tuplelog_put(process, tuplelog_fields("array", "fortran"), expected)
  call tuplelog_put(process, tuplelog_fields("mask", "fortran"), expected(:2, :3) > 0.2_real64)
  do i = 1, command_argument_count()
    call get_command_argument(i, language)
    call tuplelog_read(process, tuplelog_fields("array", language), actual, timeout=120.0_real64)
    if (.not. allocated(actual)) error stop "no array arrived"
    if (any(shape(actual) /= shape(expected))) error stop "the shape differs"
    if (any(actual /= expected)) error stop "the values differ"
    call tuplelog_read(process, tuplelog_fields("mask", language), mask, timeout=120.0_real64)
    if (any(mask .neqv. expected(:2, :3) > 0.2_real64)) error stop "the mask differs"
  end do
  deallocate (actual, mask)
  call tuplelog_finish(process)
end program
