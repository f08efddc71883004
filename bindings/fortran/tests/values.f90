! Values that a careless conversion would change. It is built with -Ofast, and runs the case that its
! argument names.
program values
  use, intrinsic :: iso_fortran_env, only: int8, int32, int64, real32, real64
  use tuplelog
  implicit none
  type :: model_state
    integer :: step
    real(real64), allocatable :: cells(:, :)
  end type
  type :: labelled_state
    real(real64), allocatable :: time
    character(:), allocatable :: label
  end type
  type(model_state) :: state
  type(labelled_state) :: labelled
  type(tuplelog_process) :: process
  type(tuplelog_tuple) :: tuple
  character(32) :: case_name

  ! The array has many chunks.
  allocate (state%cells(0:2999, 3000), source=0.5_real64)
  state%cells(2999, 2) = 7
  state%step = 12
  labelled = labelled_state(0.5_real64, "ocean")
  call get_command_argument(1, case_name)
  call tuplelog_open(process)
  select case (case_name)
  case ("save")
    call save_state()
  case ("restore")
    call restore_state()
  case ("transfer-checkpoint")
    call tuplelog_checkpoint(process, transfer(state, [0_int8]), wait=.true., is_plain_data=.true.)
  case ("transfer-scalars-checkpoint")
    call tuplelog_checkpoint(process, transfer(labelled, [0_int8]), wait=.true.)
  case ("transfer-scalars-field")
    call tuplelog_add(tuple, transfer(labelled, [0_int8]))
  case ("transfer-field")
    call tuplelog_add(tuple, [transfer(state%step, [0_int8]), transfer(state, [0_int8])], &
                      is_plain_data=.true.)
  case ("oversize")
    call exchange_oversize_array()
  case ("subnormal")
    call match_subnormal()
  case ("subnormal-sum")
    call sum_subnormal()
  case ("assumed-shape")
    call overwrite_assumed_shape(state%cells(:, :1000))
  case ("mismatch")
    call take_mismatched_array()
  case default
    error stop "unknown case"
  end select

contains

  type(tuplelog_group) function create_single_group() result(group)
    character(64) :: name
    call get_environment_variable("TUPLELOG_PROCESS", name)
    group = tuplelog_group("self", [name])
  end function

  subroutine save_state()
    character(8) :: name
    integer :: i
    call tuplelog_checkpoint(process, transfer([(0, i, -1, 1, i=1, 5000)], [0_int8]), &
                             is_plain_data=.true.)
    call tuplelog_add_variable(process, "name", "ocean")
    call tuplelog_add_variable(process, "time", 0.1_real64)
    call tuplelog_add_variable(process, "cells", state%cells)
    do i = 4, 100
      write (name, '(i0)') i
      call tuplelog_add_variable(process, name, i)
    end do
    call tuplelog_checkpoint_variables(process, wait=.true.)
  end subroutine

  subroutine restore_state()
    real(real64), allocatable, target :: cells(:, :)
    real(real64), pointer :: view(:, :)
    real(real64) :: time
    character(8) :: name
    real(real32) :: short_time
    integer :: last_field, stat
    call tuplelog_restore_variable(process, "time", short_time, stat)
    if (stat /= tuplelog_status_invalid_argument) error stop "a real64 is rounded"
    call tuplelog_restore_variable(process, "name", name)
    call tuplelog_restore_variable(process, "time", time)
    call tuplelog_restore_allocatable(process, "cells", cells)
    call tuplelog_restore_variable(process, "100", last_field)
    if (name /= "ocean" .or. time /= 0.1_real64 .or. last_field /= 100) error stop "a scalar differs"
    if (any(shape(cells) /= 3000) .or. any(cells /= state%cells)) error stop "the array differs"
    if (any(lbound(cells) /= [0, 1])) error stop "the bounds differ"
    view => cells
    call tuplelog_restore_allocatable(process, "cells", cells)
    if (.not. associated(view, cells)) error stop "an array with the stored bounds has moved"
  end subroutine

  !> The address space has no capacity for a copy of the array.
  subroutine exchange_oversize_array()
    real(real64), allocatable :: halo(:)
    integer :: stat
    type(tuplelog_tuple) :: tuples(1)
    allocate (halo(5 * 2**27))
    call tuplelog_add(tuples(1), halo)
    call tuplelog_start_exchange(process, tuples, tuples(:0), stat)
    if (index(tuplelog_last_error(), "the limit is") == 0) error stop "the limit is not named"
  end subroutine

  subroutine match_subnormal()
    integer(int64), volatile :: bits
    bits = 1
    call tuplelog_put(process, tuplelog_fields("from fortran", transfer(bits, 0.0_real64)))
    call tuplelog_try_read(process, tuplelog_fields(tuplelog_any_str, 0.0_real64), tuple)
    if (tuplelog_field_count(tuple) > 0) error stop "0.0 matches a subnormal"
    call tuplelog_try_read(process, tuplelog_fields("from rust", transfer(bits, 0.0_real64)), tuple)
    if (tuplelog_field_count(tuple) == 0) error stop "a subnormal does not match itself"
  end subroutine

  subroutine sum_subnormal()
    integer(int64), volatile :: bits
    real(real64) :: total
    bits = 1
    total = transfer(bits, total)
    call tuplelog_allreduce(process, total, tuplelog_operation_sum, &
                            tuplelog_group("pair", [0, 1]))
    if (transfer(total, bits) /= 2) error stop "the sum of subnormals is wrong"
  end subroutine

  !> A copy of `cells` would overflow a stack of 8 MiB.
  subroutine overwrite_assumed_shape(cells)
    real(real64), intent(inout) :: cells(:, :)
    type(tuplelog_group) :: group
    group = create_single_group()
    call tuplelog_allreduce(process, cells, tuplelog_operation_sum, group)
    call tuplelog_reduce(process, cells, tuplelog_operation_sum, 0, group)
    call tuplelog_broadcast(process, cells, 0, group)
    call tuplelog_add(tuple, state%cells(:, 1001:2000))
    call tuplelog_copy_array(tuple, 1, cells)
    if (any(cells /= 0.5_real64)) error stop "the copy differs"
  end subroutine

  subroutine take_mismatched_array()
    integer(int32), allocatable :: integers(:)
    real(real64), allocatable :: reals(:)
    integer :: stat
    call tuplelog_put(process, tuplelog_fields("result"), [2.5_real64])
    call tuplelog_take(process, tuplelog_fields("result"), integers, stat=stat)
    if (stat == tuplelog_status_ok) error stop "reals were taken as integers"
    call tuplelog_finish(process, stat)
    if (stat == tuplelog_status_ok) error stop "finish freed a tuple that the program never got"
    call tuplelog_open(process)
    call tuplelog_put(process, tuplelog_fields("result"), [2.5_real64])
    call tuplelog_take(process, tuplelog_fields("result"), reals)
    if (any(reals /= 2.5_real64)) error stop "the replayed array differs"
  end subroutine
end program
