! A Lorenz 96 model on MPI, which knows nothing of tuplelog. One run is one forecast.
!
! It reads RESTART/rank-N.bin, or starts from the seed in input.nml, adds increment.txt if that exists, and writes
! its restart files and forecast.txt.
program model
    use, intrinsic :: iso_fortran_env, only: error_unit, real64
    use mpi
    implicit none
    integer, parameter :: point_count = 48, step_count = 3
    real(real64), parameter :: time_step = 0.02_real64, max_speed = 1000
    real(real64) :: forcing = 8, field(point_count)
    real(real64), allocatable :: state(:)
    integer :: seed = 0, rank, rank_count, local_count, offset, step, index, unit, status
    character(32) :: restart_path
    logical :: exists
    namelist /parameters/ seed, forcing

    call mpi_init(status)
    call mpi_comm_rank(mpi_comm_world, rank, status)
    call mpi_comm_size(mpi_comm_world, rank_count, status)
    local_count = point_count / rank_count
    offset = rank * local_count
    if (mod(point_count, rank_count) /= 0 .or. local_count < 2) call abort_run("the ranks do not divide the grid")
    open (newunit=unit, file="input.nml", action="read")
    read (unit, nml=parameters)
    close (unit)

    state = [(2 + 4 * sin(1.7_real64 * (offset + index) * (seed + 1)), index = 1, local_count)]
    write (restart_path, '("RESTART/rank-", i0, ".bin")') rank
    inquire (file=restart_path, exist=exists)
    if (exists) then
        open (newunit=unit, file=restart_path, access="stream", action="read")
        read (unit) state
        close (unit)
    end if
    inquire (file="increment.txt", exist=exists)
    if (exists) then
        open (newunit=unit, file="increment.txt", action="read")
        read (unit, *) field
        close (unit)
        state = state + field(offset + 1:offset + local_count)
    end if

    do step = 1, step_count
        state = state + time_step * compute_tendency(state + time_step / 2 * compute_tendency(state))
    end do
    if (.not. all(abs(state) < max_speed)) call abort_run("the solution has blown up")

    open (newunit=unit, file=restart_path, access="stream", status="replace")
    write (unit) state
    close (unit)
    call mpi_gather(state, local_count, mpi_double_precision, field, local_count, mpi_double_precision, 0, &
                    mpi_comm_world, status)
    if (rank == 0) then
        open (newunit=unit, file="forecast.txt", status="replace")
        write (unit, '(es25.17)') field
        close (unit)
    end if
    call mpi_finalize(status)

contains

    function compute_tendency(values) result(tendency)
        real(real64), intent(in) :: values(:)
        real(real64) :: tendency(size(values)), padded(-1:size(values) + 1)
        integer :: west, east

        west = modulo(rank - 1, rank_count)
        east = modulo(rank + 1, rank_count)
        padded(1:local_count) = values
        call exchange_halo(values(local_count - 1:), east, padded(-1:0), west)
        call exchange_halo(values(:1), west, padded(local_count + 1:), east)
        tendency = (padded(2:) - padded(:local_count - 2)) * padded(0:local_count - 1) - values + forcing
    end function

    subroutine exchange_halo(sent, destination, received, source)
        real(real64), intent(in) :: sent(:)
        real(real64), intent(out) :: received(:)
        integer, intent(in) :: destination, source

        call mpi_sendrecv(sent, size(sent), mpi_double_precision, destination, 0, received, size(received), &
                          mpi_double_precision, source, 0, mpi_comm_world, mpi_status_ignore, status)
    end subroutine

    subroutine abort_run(cause)
        character(*), intent(in) :: cause

        write (error_unit, '(a)') cause
        call mpi_abort(mpi_comm_world, 1, status)
    end subroutine
end program
