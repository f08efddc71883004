"""A worker writes, closes and stores its restart file, while another thread forks a `Pool`.

A child keeps a copy of the descriptor, so `checkpoint_file` refuses the closed file. With
`control`, the thread starts no process.
"""

from local_cluster import LocalCluster, run_main

WORKER = """
    import multiprocessing, sys, threading, time, tuplelog

    def run_pools():
        while sys.argv[1] == "False":
            with multiprocessing.Pool(1) as pool:
                pool.map(time.sleep, [0.5])

    threading.Thread(target=run_pools, daemon=True).start()
    with tuplelog.open() as process:
        for step in range(2000):
            process.restart_path.write_bytes(bytes(1_000_000))
            try:
                process.checkpoint_file(process.restart_path)
            except ValueError as error:
                print(error)
"""


def run_scenario(binary: str, is_control: bool) -> tuple[bool, str]:
    with LocalCluster(binary) as cluster:
        cluster.submit_job("job", 1, cluster.write_program("worker.py", WORKER), is_control)
        assert cluster.wait_for_end("job", 120) == "finished"
        count = cluster.run_command("job", "logs", "job").stdout.count("open for writing")
        return count > 0, f"{count} of 2000 checkpoints were refused"


run_main(run_scenario)
