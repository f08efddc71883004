"""Equal ranks under one group name must give a `Collective` error before anything is sent.

Eight workers form two ensemble members of four, but the name lacks the index of the member.
With `control`, the name has it.
"""

from local_cluster import LocalCluster, run_main

MODEL = """
    import sys, tuplelog
    with tuplelog.open() as process:
        name = f"member-{process.rank // 4}" if sys.argv[1] == "distinct" else "member"
        members = process.allgather(process.rank, tuplelog.Group(name, process.rank % 4, 4))
        process.put(("members", process.rank, str(list(members))))
"""
RUN_COUNT = 6


def run_scenario(binary, is_control):
    with LocalCluster(binary) as cluster:
        program = cluster.write_program("model.py", MODEL)
        results, wrong_count = [], 0
        for index in range(RUN_COUNT):
            space = f"run-{index}"
            cluster.submit_job(space, 8, program, "distinct" if is_control else "equal")
            cluster.wait_for_end(space, 120)
            state = cluster.get_job_state(space)
            groups = sorted({row[2] for row in cluster.list_tuples(space, "members", "any", "any")})
            wrong_count += bool(groups) and groups != ["[0, 1, 2, 3]", "[4, 5, 6, 7]"]
            has_error = "CollectiveError" in cluster.run_command("job", "logs", space).stdout
            results.append(f"{state}, groups {groups}, error printed: {has_error}")
        summary = f"{wrong_count} of {RUN_COUNT} jobs mixed the members"
        return wrong_count > 0, "\n".join([summary, *results])


if __name__ == "__main__":
    run_main(run_scenario)
