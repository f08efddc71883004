! An ensemble member that keeps MPI inside one worker with one stream. Rank 0 makes every tuplelog call. When
! a rank is killed, its member resumes from its checkpoint, and the other members only wait.
program stencil_gather
  use model
  use mpi
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  real(real64), allocatable :: all_fields(:, :, :)
  integer :: own_rank, rank_count, side, error

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, own_rank, error)
  call mpi_comm_size(mpi_comm_world, rank_count, error)
  call initialize_model(own_rank, rank_count)
  allocate (all_fields(extent, 0:extent + 1, merge(rank_count, 0, rank == 0)))
  if (rank == 0) then
    call tuplelog_open(process)
    field = field * (1 + 0.1_real64 * tuplelog_rank(process))
    if (tuplelog_has_checkpoint(process)) then
      call tuplelog_restore_variable(process, "step", step)
      call tuplelog_restore_variable(process, "fields", all_fields)
    end if
  end if
  call mpi_bcast(step, 1, mpi_integer, 0, mpi_comm_world, error)
  if (step > 0) call mpi_scatter(all_fields, size(field), mpi_real8, field, size(field), &
                                 mpi_real8, 0, mpi_comm_world, error)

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

    call mpi_gather(field, size(field), mpi_real8, all_fields, size(field), mpi_real8, 0, &
                    mpi_comm_world, error)
    if (rank /= 0) cycle
    call tuplelog_allreduce(process, total, tuplelog_operation_sum)
    print '(a, i0, a, es23.16)', "step ", step, ": ensemble total ", total
    if (tuplelog_is_checkpoint_due(process) .or. mod(step, 300) == 0) then
      call tuplelog_add_variable(process, "step", step)
      call tuplelog_add_variable(process, "fields", all_fields)
      call tuplelog_checkpoint_variables(process)
    end if
  end do
  call mpi_finalize(error)
  if (rank == 0) call tuplelog_finish(process)
end program
