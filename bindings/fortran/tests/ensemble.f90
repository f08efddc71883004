! Rank 1 of 3 fails after the first update, as in ensemble.c. The others sum their ranks without it.
program ensemble
  implicit none
  call run_member()
contains
  subroutine run_member()
    use, intrinsic :: iso_fortran_env, only: real64
    use tuplelog
    type(tuplelog_process) :: process
    type(tuplelog_tuple) :: tuple
    type(tuplelog_group) :: group
    integer, allocatable :: ranks(:)
    integer :: total, stat
    call tuplelog_open(process)
    call tuplelog_update_members(process, ranks)
    total = tuplelog_rank(process)
    if (total == 1) then
      call tuplelog_put(process, tuplelog_fields("last", 1))
      error stop 1
    end if
    group = tuplelog_group("ensemble", ranks)
    call tuplelog_allreduce(process, total, tuplelog_operation_sum, group, stat)
    if (stat /= tuplelog_status_membership_changed) error stop 2
    call tuplelog_read_from(process, "worker-1", tuplelog_fields("last", 1), tuple)
    if (tuplelog_field_count(tuple) /= 2) error stop 3
    call tuplelog_take_from(process, "worker-1", tuplelog_fields("last"), tuple)
    if (tuplelog_field_count(tuple) /= 0) error stop 4
    call tuplelog_list_members(process, "worker", ranks)
    if (size(ranks) /= 2) error stop 5
    call tuplelog_update_members(process, ranks)
    call tuplelog_report_progress(process, 1.0_real64, 2.0_real64, "cycles")
    group = tuplelog_group("ensemble", ranks)
    call tuplelog_allreduce(process, total, tuplelog_operation_sum, group)
    print '(a, i0, a, i0)', "sum ", total, " of ", size(ranks)
    call tuplelog_finish(process)
  end subroutine
end program
