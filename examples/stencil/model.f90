!> Diffusion with logistic growth on a periodic band of columns. The growth depends on the mean over
!> all ranks, so each step needs two halos and one global sum. The arguments are the number of steps
!> and the number of rows and columns per rank.
module model
  use, intrinsic :: iso_fortran_env, only: real64
  implicit none
  real(real64), allocatable :: field(:, :)
  !> The sum of the next field: over this rank after `compute_edges`, over all before `finish_step`.
  real(real64) :: total
  integer :: step = 0, step_count = 200, extent = 1000, rank
  !> Element 1 is the west side, and element 2 the east side.
  integer :: neighbors(2), edge_columns(2), halo_columns(2)
  real(real64), allocatable, private :: next(:, :)
  integer, private :: rank_count

contains

  subroutine initialize_model(own_rank, group_size)
    integer, intent(in) :: own_rank, group_size
    integer :: i, j
    call read_argument(1, step_count)
    call read_argument(2, extent)
    if (extent < 3) error stop "the extent must be at least 3"
    rank = own_rank
    rank_count = group_size
    neighbors = modulo([rank - 1, rank + 1], rank_count)
    edge_columns = [1, extent]
    halo_columns = [0, extent + 1]
    allocate (field(extent, 0:extent + 1), next(extent, extent), source=0.0_real64)
    do concurrent (j=1:extent, i=2:extent - 1)
      field(i, j) = mod(7 * i + 13 * (rank * extent + j), 101) / 400.0_real64
    end do
  end subroutine

  subroutine compute_interior()
    total = 0
    call compute_columns(2, extent - 1)
  end subroutine

  subroutine compute_edges()
    call compute_columns(1, 1)
    call compute_columns(extent, extent)
  end subroutine

  subroutine finish_step()
    field(:, 1:extent) = next * (1.01_real64 - 0.01_real64 * total / size(next) / rank_count)
    step = step + 1
    if (rank == 0 .and. (mod(step, 100) == 0 .or. step == step_count)) &
      print '(a, i0, a, es23.16)', "step ", step, ": total ", total
  end subroutine

  subroutine compute_columns(first, last)
    integer, intent(in) :: first, last
    integer :: i, j
    do j = first, last
      do i = 2, extent - 1
        next(i, j) = 0.2_real64 * (field(i, j) + field(i - 1, j) + field(i + 1, j) &
                                   + field(i, j - 1) + field(i, j + 1))
        total = total + next(i, j)
      end do
    end do
  end subroutine

  subroutine read_argument(position, value)
    integer, intent(in) :: position
    integer, intent(inout) :: value
    character(32) :: text
    if (command_argument_count() < position) return
    call get_command_argument(position, text)
    read (text, *) value
  end subroutine
end module
