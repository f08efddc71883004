! Prints the microseconds of each checkpoint. `measure_checkpoints.py` describes the arguments.
program pause
  use, intrinsic :: iso_c_binding, only: c_int
  use, intrinsic :: iso_fortran_env, only: int8, int64, real64
  use tuplelog
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
  type(tuplelog_process) :: process
  real(real64), allocatable :: elements(:)
  integer(int8), allocatable :: bytes(:)
  character(4096) :: arguments(5)
  integer(int64) :: start, finish, ticks_per_second, element_count
  integer :: round_count, interval, round, position

  do position = 1, size(arguments)
    call get_command_argument(position, arguments(position))
  end do
  read (arguments(2:4), *) element_count, round_count, interval
  if (arguments(1) == "bytes") then
    allocate (bytes(8 * element_count), source=1_int8)
  else
    allocate (elements(element_count), source=1.0_real64)
  end if
  call tuplelog_open(process)
  do round = 1, round_count
    if (usleep(interval) /= 0) error stop "the sleep was interrupted"
    call system_clock(start, ticks_per_second)
    select case (arguments(1))
    case ("bytes")
      call tuplelog_checkpoint(process, bytes, is_plain_data=.true.)
    case ("variables")
      call tuplelog_add_variable(process, "elements", elements)
      call tuplelog_checkpoint_variables(process)
    case default
      call tuplelog_checkpoint_file(process, trim(arguments(5)))
    end select
    call system_clock(finish)
    print '(i0)', (finish - start) * 1000000 / ticks_per_second
  end do
  call tuplelog_finish(process)
end program
