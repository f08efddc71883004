"""An ensemble square root filter that knows nothing of tuplelog.

Usage: filter.py TRUTH FORECAST... It observes each point of TRUTH. Beside each FORECAST it
writes FORECAST.increment, and it prints the error of the ensemble mean before and after.
"""

import math
import sys
from pathlib import Path
from statistics import covariance, fmean, variance

OBSERVATION_VARIANCE = 0.25
LOCALIZATION_RADIUS = 1.0


def read_field(path: str) -> list[float]:
    return [float(word) for word in Path(path).read_text().split()]


def assimilate_observation(points: list[list[float]], index: int, value: float) -> None:
    """Update `points`, which have the values of all members at each point of the grid."""
    prior = list(points[index])
    mean, total_variance = fmean(prior), variance(prior) + OBSERVATION_VARIANCE
    scale = 1 / (1 + math.sqrt(OBSERVATION_VARIANCE / total_variance))
    for other_index, members in enumerate(points):
        distance = min((other_index - index) % len(points), (index - other_index) % len(points))
        weight = math.exp(-((distance / LOCALIZATION_RADIUS) ** 2))
        gain = weight * covariance(members, prior) / total_variance
        for member, observed in enumerate(prior):
            members[member] += gain * (value - mean - scale * (observed - mean))


def compute_error(points: list[list[float]], truth: list[float]) -> float:
    return math.dist(map(fmean, points), truth) / math.sqrt(len(truth))


def run_analysis(truth_path: str, *forecast_paths: str) -> None:
    truth, forecasts = read_field(truth_path), [read_field(path) for path in forecast_paths]
    points = [list(values) for values in zip(*forecasts, strict=True)]
    prior_error = compute_error(points, truth)
    for index, value in enumerate(truth):
        assimilate_observation(points, index, value)
    for member, (path, forecast) in enumerate(zip(forecast_paths, forecasts, strict=True)):
        increments = [values[member] - old for values, old in zip(points, forecast, strict=True)]
        Path(f"{path}.increment").write_text("".join(f"{value!r}\n" for value in increments))
    print(f"{len(forecasts)} members, error {prior_error!r} -> {compute_error(points, truth)!r}")


if __name__ == "__main__":
    run_analysis(*sys.argv[1:])
