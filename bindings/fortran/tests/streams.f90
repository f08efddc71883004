! A worker that uses an external process, and spawns one with two streams. That stops after its `finish` once.
program streams
  use tuplelog
  implicit none
  type(tuplelog_process) :: processes(0:1)
  character(4096) :: words(2)
  integer :: i, stat, unit

  call get_command_argument(0, words(1))
  call get_command_argument(1, words(2))
  if (words(2) == "parent") then
    ! A refused open fails the start that makes it.
    open (newunit=unit, file="refuse-once", status="old", iostat=stat)
    if (stat == 0) then
      close (unit, status="delete")
      call tuplelog_open(processes(1), name="other", stat=stat)
      if (stat /= tuplelog_status_configuration) error stop "another name is refused"
    end if
    call tuplelog_open(processes(1), name="other", external=.true.)
    call tuplelog_add_variable(processes(1), "step", 1)
    call tuplelog_checkpoint_variables(processes(1), wait=.true.)
    call tuplelog_close(processes(1))
    call tuplelog_open(processes(1), name="other", external=.true., read_only=.true.)
    if (.not. tuplelog_has_checkpoint(processes(1))) error stop "a read-only handle has the checkpoint"
    call tuplelog_finish(processes(1))

    words(2) = "pair"
    call tuplelog_open(processes(0))
    call tuplelog_spawn(processes(0), "pair", words, stream_count=2, slots_per_machine=2, cores=1)
    call tuplelog_finish(processes(0))
  else
    do i = 0, 1
      call tuplelog_open(processes(i), stream=i)
      call tuplelog_complete_restore(processes(i))
    end do
    do i = 0, tuplelog_stream_count(processes(0)) - 1
      call tuplelog_put(processes(i), tuplelog_fields("result", tuplelog_stream_index(processes(i))))
      call tuplelog_finish(processes(i))
    end do
    open (newunit=unit, file="fail-once", status="old", iostat=stat)
    if (stat == 0) close (unit, status="delete")
    if (stat == 0) error stop "the planned failure"
  end if
end program
