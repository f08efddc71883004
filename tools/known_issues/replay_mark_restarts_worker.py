"""A `process replay` that has ended must not make the resumed worker fail.

The worker reads `input/restart`, writes and checkpoints `output/restart`, and swaps the two
directories. Its job fails in step 3, and is replayed and resumed. `control` omits the replay.
"""

from local_cluster import LocalCluster, SetupError, run_main

PROGRAM = """
    import os, tuplelog
    from pathlib import Path
    source, target = Path("input/restart"), Path("output/restart")
    for path in (source, target):
        path.parent.mkdir(exist_ok=True)
    with tuplelog.open() as process:
        if not process.restore_file(source):
            source.write_text("0")
        while (step := int(source.read_text())) < 20:
            process.put(("step", step))
            if step == 3 and not Path("is_repaired").exists():
                raise RuntimeError("an input file is missing")
            target.write_text(str(step + 1))
            process.checkpoint_file(target, wait=True)
            os.rename("input", "swapped")
            os.rename("output", "input")
            os.rename("swapped", "output")
"""


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("worker.py", PROGRAM)
        cluster.submit_job("test", 1, program, options=("--max-failures", 3))
        if cluster.wait_for_end("test", 30) != "failed":
            raise SetupError("the job has not failed")
        if len(cluster.list_tuples("test")) != 4:
            raise SetupError("the job has not failed in step 3")
        (cluster.root / "is_repaired").touch()
        if not is_control:
            replay = ("process", "replay", "--space", "test", "worker-0")
            cluster.run_command(*replay, "--", cluster.python, program)
        cluster.run_command("job", "resume", 1)
        state = cluster.wait_for_end("test", 90)
        output = cluster.run_command("job", "logs", 1).stdout
        count = output.count("another handle uses it")
        return count > 0, f"the job is {state}, after {count} refusals of its own restart path"


run_main(run_scenario)
