"""Programs whose code, rank or helpers tuplelog does not fully control."""

from testbed.space import Space, create_command


def test_edit_of_an_undeclared_model_is_refused(space: Space, is_control: bool) -> None:
    model_path = space.cluster.working_directory / "model.sh"
    model_path.write_text("echo 1")
    program = """
    import os, pathlib, subprocess, tuplelog
    with tuplelog.open() as process:
        version = int(subprocess.check_output(["sh", "model.sh"]))
        process.put(("version", version))
        if process.restored_checkpoint is None:
            process.checkpoint(b"1", wait=True)
            pathlib.Path("model.sh").write_text("echo 2")
            os.kill(os.getpid(), 9)
    """
    space.run_job(*["--program-file", str(model_path)] * is_control, *create_command(program))
    assert space.read_all(("version", int)) == [("version", 1)]


def test_atoi_gives_no_two_workers_one_rank(space: Space, is_control: bool) -> None:
    program = """
    import ctypes, os, tuplelog
    rank = ctypes.CDLL(None).atoi(os.environ["TUPLELOG_RANK"].encode())
    with tuplelog.open() as process:
        process.put(("rank", rank))
    """
    space.run_job("-n", "2", *["--spares"] * (not is_control), *create_command(program))
    assert space.read_all(("rank", int)) != [("rank", 0)] * 2


def test_late_background_publish_is_not_lost(space: Space, is_control: bool) -> None:
    script = "echo data > part; (sleep 25; tuplelog publish part result) &" + " wait" * is_control
    result = space.run_job("--", "tuplelog", "exec", "--state-dir=state", "--", "sh", "-c", script)
    is_published = (space.cluster.working_directory / "result").exists()
    assert is_published or (result.returncode != 0 and not is_control)
