"""`restore_file` does not take the program's own restart file for an input."""

from testbed.space import Space, create_command


def test_restore_writes_through_a_link_that_the_program_renews(space: Space) -> None:
    program = """
    import os, pathlib, time, tuplelog
    path, link = pathlib.Path("model.restart"), pathlib.Path("latest")
    with tuplelog.open() as process:
        step, total = map(int, path.read_text().split()) if process.restore_file(link) else (0, 0)
        while step < 4:
            step, total = step + 1, total + process.take(("input", int))[1]
            path.write_text(f"{step} {total}")
            # As `ln -sf` does after the model has exited.
            while not link.exists() or link.lstat().st_mtime_ns <= path.stat().st_mtime_ns:
                link.unlink(missing_ok=True)
                link.symlink_to(path)
                time.sleep(0.01)
            if step == 3 and not os.path.exists("killed"):
                open("killed", "w").close()
                os.kill(os.getpid(), 9)
            process.checkpoint_file(link, wait=True)
        process.put(("total", total))
    """
    with space.open("producer") as producer:
        for value in (1, 10, 100, 1000):
            producer.put(("input", value))
    result = space.run_job("--max-failures", "2", *create_command(program))
    totals = space.read_all(("total", int))
    assert (result.returncode, totals) == (0, [("total", 1111)]), result.stdout
