! The model on tuplelog. A rank that is killed resumes alone.
program stencil
  use model
  use tuplelog
  implicit none
  type(tuplelog_process) :: process
  type(tuplelog_tuple) :: edges(2), templates(2)
  type(tuplelog_tuple), allocatable :: halos(:)
  integer :: side

  call tuplelog_open(process)
  call initialize_model(tuplelog_rank(process), tuplelog_size(process))
  if (tuplelog_has_checkpoint(process)) then
    call tuplelog_restore_variable(process, "step", step)
    call tuplelog_restore_variable(process, "field", field)
  end if

  do while (step < step_count)
    do side = 1, 2
      edges(side) = tuplelog_fields("halo", neighbors(side), 3 - side)
      call tuplelog_add(edges(side), field(:, edge_columns(side)))
      templates(side) = tuplelog_fields("halo", rank, side, tuplelog_any_array)
    end do
    call tuplelog_start_exchange(process, edges, templates)
    call compute_interior()
    call tuplelog_wait_exchange(process, halos)
    do side = 1, 2
      call tuplelog_copy_array(halos(side), 4, field(:, halo_columns(side)))
    end do
    call compute_edges()
    call tuplelog_allreduce(process, total, tuplelog_operation_sum)
    call finish_step()

    if (tuplelog_is_checkpoint_due(process) .or. mod(step, 100) == 0) then
      call tuplelog_add_variable(process, "step", step)
      call tuplelog_add_variable(process, "field", field)
      call tuplelog_checkpoint_variables(process)
    end if
  end do
  call tuplelog_finish(process)
end program
