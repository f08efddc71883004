"""`python -m audit.probes DIRECTORY GROUP` writes the results to `DIRECTORY/GROUP.json`."""

import json
import sys
import time
import traceback
from pathlib import Path

from audit.cluster import Cluster
from audit.probes import find_probes
from audit.probes.space import SERVER_OPTIONS, Space


def run_probes(directory: Path, group: str) -> None:
    cluster = Cluster(directory / f"{group}-cluster")
    cluster.start("--agents", "1", "--", *SERVER_OPTIONS)
    results: dict[str, list[str]] = {}
    for name, probe in find_probes(group).items():
        print(f"{time.monotonic():.1f} {name}", file=sys.stderr)
        try:
            probe(Space(cluster, name))
            results[name] = []
        except Exception:
            results[name] = [traceback.format_exc()]
            traceback.print_exc()
        (directory / f"{group}.json").write_text(json.dumps(results))
        cluster.run("space", "delete", name, "--force")
    cluster.stop()


run_probes(Path(sys.argv[1]), sys.argv[2])
