#define EQUAL(a, b) all(shape(a) == shape(b)) .and. all(transfer(a, [0_int8]) == transfer(b, [0_int8]))
block
  ELEMENT, allocatable, save :: saved(DIMENSIONS)
  ELEMENT, allocatable :: local(DIMENSIONS), part(DIMENSIONS), copy(DIMENSIONS)
  call generate_case(RANK)
  allocate (saved(BOUNDS), local(BOUNDS))
  saved(DIMENSIONS) = reshape(ELEMENTS, shape(saved))
  local(DIMENSIONS) = saved
  part = saved(SECTION)

  call tuplelog_put(process, tuplelog_fields("array", tuplelog_rank(process)), saved(SECTION))
  call tuplelog_take(process, tuplelog_fields("array", tuplelog_rank(process)), copy)
  call expect_true(EQUAL(copy, part), "take")
  if (tuplelog_rank(process) == 1) local(SECTION) = reshape(cshift(pack(part, .true.), 1), shape(part))
  call tuplelog_broadcast(process, local(SECTION), 0)
  call tuplelog_allreduce(process, local(SECTION), OPERATION, tuplelog_group("self", [tuplelog_rank(process)]))
  call expect_true(EQUAL(local, saved), "collective")

  call tuplelog_add_variable(process, "saved", saved)
  call tuplelog_add_variable(process, "local", local)
  call tuplelog_add_variable(process, "section", saved(SECTION))
  call tuplelog_add_variable(process, "expression", cshift(saved, 1))
#if RANK == 2
  call tuplelog_add_variable(process, "transpose", transpose(saved))
#endif
#ifndef WITHOUT_ADD_ALLOCATABLE
  call tuplelog_add_allocatable(process, "allocatable", local)
#endif
  call tuplelog_checkpoint_variables(process, wait=.true.)
  call tuplelog_close(process)
  call tuplelog_open(process)

  deallocate (copy)
  call tuplelog_restore_allocatable(process, "saved", copy, stat)
#ifdef __GFORTRAN__
  call expect_true(stat == 0, "status")
#endif
  if (stat == 0) call expect_true(EQUAL(copy, saved), "saved array")
  if (stat == 0) call expect_true(all(lbound(copy) == lbound(saved)), "bounds of a saved array")
  if (stat == 0) deallocate (copy)
  call tuplelog_restore_allocatable(process, "local", copy, stat)
  if (stat /= 0) allocate (copy(BOUNDS))
  if (stat /= 0) call tuplelog_restore_allocatable(process, "local", copy)
  call expect_true(EQUAL(copy, saved), "local array")
  call expect_true(all(lbound(copy) == lbound(saved)), "bounds of a local array")
  deallocate (copy)
  call tuplelog_restore_allocatable(process, "expression", copy, stat)
  if (stat == 0) call expect_true(all(lbound(copy) == 1), "bounds of an expression")
  if (stat == 0) deallocate (copy)
#if RANK == 2
  call tuplelog_restore_allocatable(process, "transpose", copy, stat)
  if (stat == 0) call expect_true(all(lbound(copy) == 1), "bounds of a transpose")
  if (stat == 0) call expect_true(EQUAL(copy, transpose(saved)), "transpose")
#endif
#ifndef WITHOUT_ADD_ALLOCATABLE
  call tuplelog_restore_allocatable(process, "allocatable", copy)
  call expect_true(EQUAL(copy, saved), "allocatable array")
  call expect_true(all(lbound(copy) == lbound(saved)), "bounds of an allocatable array")
#endif
  local(SECTION) = reshape(cshift(pack(part, .true.), 1), shape(part))
  call tuplelog_restore_variable(process, "section", local(SECTION))
  call expect_true(EQUAL(local, saved), "section")
  deallocate (saved)
end block
#undef EQUAL
#undef RANK
#undef DIMENSIONS
#undef BOUNDS
#undef SECTION
