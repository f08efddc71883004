"""`create_staging_path` and `publish`."""

# mypy: allow-untyped-defs, allow-untyped-calls

import os
import sys

import pytest
from conftest import run_command

import tuplelog


def publish_text(process, path, text):
    process.create_staging_path(path).write_text(text)
    process.publish(path)


def read_directory(directory):
    return {path.name: path.is_file() and path.read_text() for path in directory.iterdir()}


def undo_rename(process, path, text):
    """Leave what an incarnation leaves that stops between the logged call and the rename."""
    staging_path = process.create_staging_path(path)
    staging_path.write_text(text)
    process.publish(path)
    staging_path.parent.mkdir()
    path.rename(staging_path)
    return staging_path


def test_file_appears_only_when_it_is_published(process, tmp_path):
    path = tmp_path / "day 1.nc"
    staging_path = process.create_staging_path(path)
    assert staging_path.name == path.name
    assert process.create_staging_path(str(path)) == staging_path
    staging_path.write_text("first")
    assert not path.exists()
    process.publish(path)
    assert read_directory(tmp_path) == {"day 1.nc": "first"}
    publish_text(process, path, "second")
    assert read_directory(tmp_path) == {"day 1.nc": "second"}


def test_replay_replaces_no_published_file(open_process, tmp_path):
    original = open_process("worker")
    for text in "12":
        publish_text(original, tmp_path / "latest", text)
    successor = open_process("worker")
    for _ in range(2):
        publish_text(successor, tmp_path / "latest", "replayed")
        assert read_directory(tmp_path) == {"latest": "2"}
    publish_text(successor, tmp_path / "latest", "3")
    assert read_directory(tmp_path) == {"latest": "3"}


@pytest.mark.parametrize("interrupted_count", range(5))
def test_replay_recreates_the_last_version_of_each_missing_file(
    open_process, tmp_path, interrupted_count
):
    def publish_files(count):
        process = open_process("worker")
        for name, text in [("latest", "1"), ("day", "1"), ("latest", "2"), ("latest", "3")][:count]:
            publish_text(process, tmp_path / name, text)
        return process

    publish_files(4)
    for path in tmp_path.iterdir():
        path.unlink()
    publish_files(interrupted_count)
    publish_files(4).finish()
    assert read_directory(tmp_path) == {"latest": "3", "day": "1"}


@pytest.mark.parametrize("last_text", ["3", "new"])
def test_fenced_replay_replaces_no_later_version(open_process, tmp_path, last_text):
    original, path = open_process("worker"), tmp_path / "latest"
    for text in "123":
        publish_text(original, path, text)
    path.unlink()
    fenced = open_process("worker")
    publish_text(fenced, path, "1")
    successor = open_process("worker")
    for text in dict.fromkeys([*"123", last_text]):
        publish_text(successor, path, text)
    for text in "23":
        publish_text(fenced, path, text)
        assert path.read_text() == last_text


def test_successor_completes_a_logged_publication(open_process, tmp_path):
    original = open_process("worker")
    undo_rename(original, tmp_path / "latest", "logged")
    (tmp_path / "latest").write_text("older")
    publish_text(open_process("worker"), tmp_path / "latest", "replayed")
    assert read_directory(tmp_path) == {"latest": "logged"}


def test_successor_supplies_a_logged_file_that_it_cannot_see(open_process, tmp_path):
    undo_rename(open_process("worker"), tmp_path / "result", "logged").unlink()
    with open_process("worker") as successor:
        publish_text(successor, tmp_path / "result", "replayed")
    assert read_directory(tmp_path) == {"result": "replayed"}


def test_fenced_incarnation_replaces_nothing(open_process, tmp_path):
    fenced = open_process("worker")
    publish_text(open_process("worker"), tmp_path / "latest", "live")
    with pytest.raises(tuplelog.FencedError):
        publish_text(fenced, tmp_path / "latest", "stale")
    assert (tmp_path / "latest").read_text() == "live"


def test_successor_deletes_only_its_own_abandoned_files(open_process, tmp_path):
    original, other = open_process("worker"), open_process("other")
    abandoned_path = original.create_staging_path(tmp_path / "result")
    abandoned_path.write_text("incomplete")
    other.create_staging_path(tmp_path / "other").write_text("other")
    publish_text(open_process("worker"), tmp_path / "result", "complete")
    assert not abandoned_path.parent.exists()
    other.publish(tmp_path / "other")
    assert read_directory(tmp_path) == {"result": "complete", "other": "other"}


@pytest.mark.parametrize("method", ["checkpoint", "suspend"])
def test_checkpoint_within_a_staged_file_is_refused(open_process, tmp_path, method):
    """A successor would get an empty staging directory, and publish only the later lines."""
    process, path = open_process("worker"), tmp_path / "month"
    staging_path = process.create_staging_path(path)
    process.checkpoint(b"before the file", wait=True)
    staging_path.write_text("day 1\n")
    with pytest.raises(tuplelog.Error, match=r"month.*before the checkpoint"):
        getattr(process, method)(b"day 1")
    assert open_process("worker").restored_checkpoint == b"before the file"


def test_finish_with_an_unpublished_file_is_refused(open_process, tmp_path):
    process = open_process("worker")
    process.create_staging_path(tmp_path / "result").write_text("complete")
    with pytest.raises(tuplelog.Error, match=r"result.*before the `finish`"):
        process.finish()
    assert open_process("worker").incarnation == 2


def test_close_deletes_unpublished_files(process, tmp_path):
    process.create_staging_path(tmp_path / "result").write_text("incomplete")
    process.close()
    assert read_directory(tmp_path) == {}


@pytest.mark.parametrize("is_logged_as_record", [False, True])
def test_replay_that_publishes_another_file_diverges(open_process, tmp_path, is_logged_as_record):
    original = open_process("worker")
    if is_logged_as_record:
        original.record(b"directory/second")
    else:
        publish_text(original, tmp_path / "first", "1")
    contents = read_directory(tmp_path)
    with pytest.raises(tuplelog.DivergenceError):
        publish_text(open_process("worker"), tmp_path / "second", "2")
    assert read_directory(tmp_path) == contents


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        ("unstaged", "it is not staged"),
        ("unwritten", "No such file"),
        ("unclosed", "open for writing"),
        ("directory", "not a regular file"),
    ],
)
def test_incomplete_file_is_refused_before_any_effect(open_process, tmp_path, mistake, message):
    process, path = open_process("worker"), tmp_path / "result"
    if mistake != "unstaged":
        staging_path = process.create_staging_path(path)
    if mistake == "directory":
        staging_path.mkdir()
    with open(staging_path if mistake == "unclosed" else os.devnull, "w"):  # noqa: SIM117
        with pytest.raises(tuplelog.Error, match=message):
            process.publish(path)
    # A replay need not repeat the error, so the program must not continue.
    with pytest.raises(tuplelog.Error, match=message):
        process.put(("after", 1))
    assert read_directory(tmp_path) == {}
    assert not open_process("worker").is_replaying


@pytest.mark.parametrize(("name", "message"), [(".", "a directory"), ("missing/a", "No such file")])
def test_unusable_destination_is_named(process, tmp_path, name, message):
    with pytest.raises(tuplelog.Error, match=f"cannot publish .*{tmp_path.name}.*{message}"):
        process.create_staging_path(tmp_path / name)


def test_read_only_replay_changes_no_file(cluster, space, process, tmp_path):
    staging_path = undo_rename(process, tmp_path / "result", "logged")
    program = f"""
import tuplelog
with tuplelog.open() as process:
    process.create_staging_path({str(tmp_path / "result")!r}).write_text("replayed")
    process.publish({str(tmp_path / "result")!r})
"""
    options = ["--cluster", cluster, "--space", space]
    run_command("process", "replay", *options, "worker", "--", sys.executable, "-c", program)
    assert sorted(tmp_path.rglob("*")) == [staging_path.parent, staging_path]
