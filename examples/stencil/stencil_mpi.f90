! The model on MPI. After a failure, start it again: all ranks return to the newest restart files that
! all of them have completed.
program stencil_mpi
  use model
  use mpi
  implicit none
  integer :: own_rank, rank_count, side, requests(4), unit, error
  character(64) :: path

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, own_rank, error)
  call mpi_comm_size(mpi_comm_world, rank_count, error)
  call initialize_model(own_rank, rank_count)
  open (newunit=unit, file="restart.step", access="stream", status="old", iostat=error)
  if (error == 0) then
    read (unit) step
    close (unit)
    call open_restart_file()
    read (unit) field
    close (unit)
  end if

  do while (step < step_count)
    do side = 1, 2
      call mpi_irecv(field(1, halo_columns(side)), extent, mpi_real8, neighbors(side), side, &
                     mpi_comm_world, requests(side), error)
      call mpi_isend(field(1, edge_columns(side)), extent, mpi_real8, neighbors(side), 3 - side, &
                     mpi_comm_world, requests(2 + side), error)
    end do
    call compute_interior()
    call mpi_waitall(4, requests, mpi_statuses_ignore, error)
    call compute_edges()
    call mpi_allreduce(mpi_in_place, total, 1, mpi_real8, mpi_sum, mpi_comm_world, error)
    call finish_step()

    if (mod(step, 100) == 0) then
      call open_restart_file()
      write (unit) field
      close (unit)
      call mpi_barrier(mpi_comm_world, error)
      if (rank == 0) then
        open (newunit=unit, file="restart.step", access="stream")
        write (unit) step
        close (unit)
      end if
    end if
  end do
  call mpi_finalize(error)

contains

  ! Two generations alternate, so that a failure during a write leaves a complete one.
  subroutine open_restart_file()
    write (path, '(a, i0, a, i0)') "restart.", mod(step / 100, 2), ".", rank
    open (newunit=unit, file=path, access="stream")
  end subroutine
end program
