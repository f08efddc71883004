! An ensemble member that keeps MPI inside one worker. Every rank is a stream: it averages its own subdomain
! over the ensemble, and saves its own part of each checkpoint. When a rank is killed, its member resumes
! from its checkpoint, and the other members only wait. A third argument is a directory for output files.
program stencil_member
  use model
  use mpi
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  real(real64), allocatable :: mean(:, :)
  logical :: is_due
  integer :: own_rank, rank_count, side, error

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, own_rank, error)
  call mpi_comm_size(mpi_comm_world, rank_count, error)
  call initialize_model(own_rank, rank_count)
  call tuplelog_open(process, stream=rank)
  field = field * (1 + 0.1_real64 * tuplelog_rank(process))
  if (tuplelog_has_checkpoint(process)) then
    call tuplelog_restore_variable(process, "step", step)
    call tuplelog_restore_variable(process, "field", field)
  end if
  call tuplelog_complete_restore(process)

  do while (step < step_count)
    do side = 1, 2
      call mpi_sendrecv(field(1, edge_columns(side)), extent, mpi_real8, neighbors(side), side, &
                        field(1, halo_columns(3 - side)), extent, mpi_real8, neighbors(3 - side), &
                        side, mpi_comm_world, mpi_status_ignore, error)
    end do
    call compute_interior()
    call compute_edges()
    call mpi_allreduce(mpi_in_place, total, 1, mpi_real8, mpi_sum, mpi_comm_world, error)
    call finish_step()
    if (mod(step, 100) /= 0) cycle

    ! The group is this stream of every member. Each is relaxed toward the ensemble mean.
    mean = field / tuplelog_size(process)
    call tuplelog_allreduce(process, mean, tuplelog_operation_sum)
    field = 0.9_real64 * field + 0.1_real64 * mean
    if (command_argument_count() >= 3) call publish_field()

    ! No MPI message is in transit here.
    if (rank == 0) is_due = tuplelog_is_checkpoint_due(process)
    call mpi_bcast(is_due, 1, mpi_logical, 0, mpi_comm_world, error)
    if (is_due) then
      call tuplelog_add_variable(process, "step", step)
      call tuplelog_add_variable(process, "field", field)
      call tuplelog_checkpoint_variables(process)
    end if
  end do
  call tuplelog_finish(process)
  call mpi_finalize(error)

contains

  subroutine publish_field()
    character(4096) :: output_directory, path
    character(:), allocatable :: staging_path
    integer :: unit
    call get_command_argument(3, output_directory)
    write (path, '(a, 3(a, i0))') trim(output_directory), "/field.", tuplelog_rank(process), ".", rank, ".", step
    call tuplelog_create_staging_path(process, path, staging_path)
    open (newunit=unit, file=staging_path, access="stream", status="replace")
    write (unit) field
    close (unit)
    call tuplelog_publish(process, path)
  end subroutine
end program
