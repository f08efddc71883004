! Workers in a ring mix their cells with those of a neighbor. Kill one: it resumes, and the result
! does not change.
!
!   gfortran ring.f90 -o ring $(pkg-config --cflags --libs tuplelog-fortran)
!   tuplelog run -n 4 -- ./ring
program ring
  use, intrinsic :: iso_fortran_env, only: real64
  use tuplelog
  implicit none

  type(tuplelog_process) :: process
  real(real64), allocatable :: cells(:), halo(:)
  integer :: rank, neighbor, step

  call tuplelog_open(process)
  rank = tuplelog_rank(process)
  neighbor = mod(rank + 1, tuplelog_size(process))
  if (tuplelog_has_checkpoint(process)) then
    call tuplelog_restore_variable(process, "step", step)
    call tuplelog_restore_allocatable(process, "cells", cells)
  else
    step = 0
    cells = [0, 0, 0, 0]
  end if
  print '(a, i0)', "starting at step ", step

  do while (step < 100)
    call tuplelog_put(process, tuplelog_fields("halo", rank, step), cells)
    call tuplelog_take(process, tuplelog_fields("halo", neighbor, step), halo)
    cells = (cells + halo) / 2 + [0, 1, 2, 3]
    step = step + 1
    if (tuplelog_is_checkpoint_due(process) .or. mod(step, 20) == 0) then
      call tuplelog_add_variable(process, "step", step)
      call tuplelog_add_allocatable(process, "cells", cells)
      call tuplelog_checkpoint_variables(process, wait=.true.)
    end if
  end do
  print '(a, f0.3)', "last cell: ", cells(4)
  call tuplelog_finish(process)
end program
