! Runs the case that its argument names, as group.c does. In collectives it is rank 1.
program group_member
  use, intrinsic :: iso_fortran_env, only: int8, real32, real64
  use tuplelog
  implicit none
  real(real32), parameter :: expected_grid(2, 3) = reshape([1, 4, 2, 5, 3, 6], [2, 3])
  type(tuplelog_process) :: process
  character(32) :: case_name
  logical :: is_restored, is_requested
  integer :: unit, stat

  call get_command_argument(1, case_name)
  call tuplelog_open(process)
  select case (case_name)
  case ("collectives")
    call run_collectives(tuplelog_group("languages", [character(8) :: "c", "fortran", "python", "rust"]))
  case ("variables")
    call check_and_store_variables()
  case ("suspend")
    call tuplelog_is_suspend_requested(process, is_requested)
    call tuplelog_add_variable(process, "is_requested", is_requested)
    call tuplelog_suspend_variables(process)
    error stop "suspend returned"
  case ("suspend-bytes")
    call tuplelog_suspend(process, transfer("bytes", [0_int8]))
    error stop "suspend returned"
  case ("suspend-file")
    call tuplelog_suspend_file(process, "suspended")
    error stop "suspend returned"
  case default
    call tuplelog_restore_file(process, tuplelog_restart_path(process), is_restored)
    open (newunit=unit, file=tuplelog_restart_path(process), status="old", position="append")
    call tuplelog_checkpoint_file(process, tuplelog_restart_path(process), stat=stat)
    if (stat /= tuplelog_status_invalid_argument) error stop "an open file is accepted"
    close (unit)
    call tuplelog_restore_file(process, "restored", is_restored)
    if (.not. is_restored) error stop "no file is restored"
    call tuplelog_checkpoint_file(process, "written", wait=.true.)
  end select
  call tuplelog_close(process)

contains

  subroutine run_collectives(group)
    type(tuplelog_group), intent(in) :: group
    type(tuplelog_tuple) :: values, received
    real(real32) :: grid(2, 3)
    real(real64) :: parts(3)
    logical :: flags(2)
    integer :: number, rank
    if (tuplelog_get_group_rank(process, group) /= 1) error stop "the rank differs"
    grid = 0
    call tuplelog_broadcast(process, grid, 0, group)
    if (any(grid /= expected_grid)) error stop "broadcast differs"
    number = 42
    call tuplelog_broadcast(process, number, 1, group)
    values = tuplelog_fields(10, 11, 12, 13)
    call tuplelog_scatter(process, values, number, 1, group)
    if (number /= 11) error stop "scatter differs"
    call tuplelog_gather(process, 11, values, 1, group)
    call tuplelog_get(values, 4, number)
    if (number /= 13) error stop "gather differs"
    call tuplelog_allgather(process, 11, values, group)
    call tuplelog_get(values, 1, number)
    if (number /= 10) error stop "allgather differs"
    call tuplelog_allreduce(process, number, tuplelog_operation_max, group)
    if (number /= 13) error stop "allreduce of a scalar differs"
    parts = [1.0, 7.0, 0.5]
    call tuplelog_allreduce(process, parts(::2), tuplelog_operation_sum, group)
    if (any(parts /= [4, 7, 2])) error stop "allreduce of a strided section differs"
    flags = [.true., .false.]
    call tuplelog_allreduce(process, flags, tuplelog_operation_or, tuplelog_group("self", ["fortran"]))
    if (.not. flags(1) .or. flags(2)) error stop "allreduce of logicals differs"
    call tuplelog_barrier(process, group)
    values = tuplelog_fields(1, 11, 21, 31)
    call tuplelog_alltoall(process, values, received, group)
    call tuplelog_get(received, 4, number)
    if (number /= 13) error stop "alltoall differs"
    parts = 1
    call tuplelog_reduce(process, parts, tuplelog_operation_sum, 1, group)
    if (any(parts /= 7)) error stop "reduce differs"
    number = 11
    call tuplelog_minloc(process, number, rank, group)
    if (number /= 10 .or. rank /= 0) error stop "minloc differs"
    call tuplelog_maxloc(process, number, rank, group)
    if (number /= 13 .or. rank /= 3) error stop "maxloc differs"

    call tuplelog_broadcast(process, grid, 0, tuplelog_group("pair", ["python ", "fortran"]), stat)
    if (stat /= tuplelog_status_collective) error stop "an array of another type is accepted"
    call tuplelog_finish(process, stat)
    if (stat == tuplelog_status_ok) error stop "finish freed a value that the program never got"
  end subroutine

  subroutine check_and_store_variables()
    real(real32) :: grid(0:3, 3)
    integer :: step
    grid = -1
    call tuplelog_restore_variable(process, "grid", grid, stat)
    if (stat /= tuplelog_status_invalid_argument .or. any(grid /= -1)) error stop "shape ignored"
    call tuplelog_restore_variable(process, "grid", grid(1:2, :))
    if (any(grid(1:2, :) /= expected_grid)) error stop "the array differs"
    call tuplelog_restore_variable(process, "step", step)
    call tuplelog_add_variable(process, "step", step + 1)
    call tuplelog_add_variable(process, "grid", grid(1:2, :))
    call tuplelog_checkpoint_variables(process, wait=.true.)
  end subroutine
end program
