"""Nothing that a worker does after a stop signal counts, and a kill is never hidden."""

import os
import signal
import subprocess
from pathlib import Path

import pytest

from testbed.cluster import Cluster
from testbed.processes import kill_processes, send_signal
from testbed.space import Space, create_command
from testbed.waiting import poll_until

# Only the first start is disturbed. Another OS process sends the signal, as `kill` would.
C_PROLOGUE = r"""
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tuplelog.h>

static tuplelog_process *process;
static volatile sig_atomic_t is_stopping;
static int is_first_start;

static void set_flag(int number) { is_stopping = number; }
static void send_signal(void) { if (is_first_start && system("kill $PPID")) abort(); }
static void start_program(void) { is_first_start = fopen("started", "wx") != NULL; }
static void put_result(void) {
  tuplelog_field fields[] = {tuplelog_str("result"), tuplelog_int(!is_stopping)};
  if (tuplelog_put(process, TUPLELOG_FIELDS(fields))) exit(1);
}
"""
INSTALL_ACTION = "sigaction(15, &(struct sigaction){.sa_handler = set_flag}, NULL);"
BLOCK_SIGNAL = "sigset_t set; sigemptyset(&set); sigaddset(&set, 15); sigprocmask(0, &set, NULL);"
OPEN = "if (tuplelog_open(NULL, &process)) return 1;"
FINISH = "put_result(); return tuplelog_finish(process);"


def compile_program(space: Space, name: str, source: str, *options: str) -> str:
    """With the option `static-client`, it links libtuplelog.a."""
    path = space.cluster.working_directory / name
    path.write_text(source)
    compiler = {".c": "gcc", ".cpp": "g++", ".f90": "gfortran"}[path.suffix]
    package = "tuplelog-fortran" if compiler == "gfortran" else "tuplelog"
    flags = subprocess.check_output(
        ["pkg-config", "--cflags", "--libs", package], text=True
    ).split()
    if "static-client" in options:
        flags = ["-l:libtuplelog.a" if flag == "-ltuplelog" else flag for flag in flags] + ["-lm"]
    flags += [option for option in options if option != "static-client"]
    subprocess.run([compiler, name, "-o", path.stem, *flags], cwd=path.parent, check=True)
    return str(path.with_suffix(""))


def compile_main(space: Space, body: str, *options: str) -> str:
    source = f"{C_PROLOGUE}int main(void) {{ start_program(); {body} }}"
    return compile_program(space, "model.c", source, *options)


def expect_complete_result(space: Space, *arguments: str) -> None:
    result = space.run_job("--max-failures", "1", *arguments)
    assert result.returncode == 0, result
    assert space.read_all(("result", int)) == [("result", 1)]


@pytest.mark.parametrize(
    ("body", "options"),
    [
        (f"signal(15, set_flag); send_signal(); {OPEN}", ()),
        (f"signal(15, set_flag); send_signal(); {OPEN}", ("-std=c11",)),
        (f"{INSTALL_ACTION} send_signal(); {OPEN}", ("static-client",)),
        (f"{OPEN} {INSTALL_ACTION} send_signal();", ()),
        ("signal(15, set_flag); send_signal(); if (is_stopping) return 0;" + OPEN, ()),
        (
            f"{BLOCK_SIGNAL} {OPEN} send_signal();"
            "if (is_first_start) sigwait(&set, (int *)&is_stopping);",
            (),
        ),
        (
            f"{BLOCK_SIGNAL} send_signal();"
            f"is_stopping = sigtimedwait(&set, NULL, &(struct timespec){{0}}) > 0; {OPEN}",
            ("static-client",),
        ),
    ],
    ids=["signal", "iso-signal", "sigaction", "after-open", "no-open", "sigwait", "sigtimedwait"],
)
def test_c_program_puts_no_result_after_a_stop_signal(
    space: Space, body: str, options: tuple[str, ...]
) -> None:
    expect_complete_result(space, "--", compile_main(space, body + FINISH, *options))


@pytest.mark.parametrize("options", [(), ("static-client",)])
def test_fortran_program_is_restarted_after_a_signal_before_its_open(
    space: Space, options: tuple[str, ...]
) -> None:
    source = """
    module stopping
      integer, volatile :: is_complete = 1
    contains
      subroutine set_flag()
        is_complete = 0
      end subroutine
    end module
    use stopping
    use tuplelog
    type(tuplelog_process) :: process
    call signal(15, set_flag)
    call system("mkdir started && kill $PPID")
    call tuplelog_open(process)
    call tuplelog_put(process, tuplelog_fields("result", is_complete))
    call tuplelog_finish(process)
    end
    """
    expect_complete_result(space, "--", compile_program(space, "model.f90", source, *options))


def test_program_keeps_its_own_view_of_its_handlers_and_may_wake_or_cancel_its_waiting_thread(
    space: Space,
) -> None:
    source = f"""#include <assert.h>
    #include <pthread.h>
    {C_PROLOGUE}
    static void *wait_for_signal(void *set) {{ int number; sigwait(set, &number); return NULL; }}
    int main(void) {{
      start_program();
      assert(is_first_start);
      assert(signal(SIGHUP, set_flag) != SIG_ERR && signal(SIGHUP, SIG_DFL) == set_flag);
      assert(signal(SIGKILL, set_flag) == SIG_ERR);
      {BLOCK_SIGNAL} {OPEN}
      pthread_t threads[2];
      for (int index = 0; index < 2; index++)
        pthread_create(&threads[index], NULL, wait_for_signal, &set);
      pthread_kill(threads[0], 15), pthread_cancel(threads[1]);
      pthread_join(threads[0], NULL), pthread_join(threads[1], NULL);
      {FINISH}
    }}"""
    expect_complete_result(space, "--", compile_program(space, "model.c", source))


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGALRM])
def test_native_handler_of_an_external_process_saves_no_checkpoint(
    space: Space, number: int
) -> None:
    source = f"""{C_PROLOGUE}
    static void save_state(int number) {{ exit(tuplelog_checkpoint(process, "torn", 4, 1) == 0); }}
    int main(void) {{
      if (tuplelog_open(&(tuplelog_options){{NULL, "test", "main", 0}}, &process)) return 1;
      if (tuplelog_checkpoint(process, "whole", 5, 1)) return 1;
      signal({number}, save_state), raise({number});
    }}"""
    program = compile_program(space, "model.c", source, "-O2")
    subprocess.run([program], env=space.cluster.get_environment(), check=True)
    assert Space(space.cluster, "test").open().restored_checkpoint == b"whole"


def test_signal_to_a_rank_without_a_stream_fences_the_worker(space: Space) -> None:
    body = f"""
    if (atoi(getenv("PMI_RANK")) == 1) {{
      is_first_start = fopen("started-1", "wx") != NULL;
      signal(15, set_flag), send_signal();
      return fputc(is_stopping, fopen("flag", "w")) == EOF;
    }}
    {OPEN} is_stopping = fgetc(fopen("flag", "r")); {FINISH}"""
    program = compile_main(space, body)
    os.mkfifo(Path(program).with_name("flag"))
    expect_complete_result(space, "--", "mpiexec", "-n", "2", program)


def test_signal_after_the_finish_of_each_rank_restarts_the_worker(space: Space) -> None:
    body = """
    int rank = atoi(getenv("PMI_RANK"));
    signal(15, set_flag);
    if (tuplelog_open_stream(NULL, rank, &process) || tuplelog_complete_restore(process)) return 1;
    if (tuplelog_finish(process)) return 1;
    is_first_start = rank == 1 && fopen("started-1", "wx") != NULL;
    send_signal();
    if (rank == 1 && !is_stopping) fputs("complete\\n", fopen("output", "w"));"""
    command = ["mpiexec", "-n", "2", compile_main(space, body)]
    result = space.run_job("--stream-count", "2", "--max-failures", "1", "--", *command)
    assert (result.returncode, space.read_lines("output")) == (0, ["complete"]), result


def test_script_may_stop_a_helper_that_links_the_client(space: Space) -> None:
    body = f"""
    if (getenv("IS_HELPER")) {{ signal(15, set_flag); return raise(15); }}
    {OPEN} {FINISH}"""
    script = 'mkdir once && IS_HELPER=1 "$0" && "$0"'
    expect_complete_result(space, "--", "sh", "-c", script, compile_main(space, body))


@pytest.mark.parametrize("is_agent_stopped", [True, False])
def test_gang_is_fenced_before_a_stop_reaches_its_second_machine(
    cluster: Cluster, is_agent_stopped: bool
) -> None:
    cluster.start("--servers", "1", "--agents", "2")
    space = Space(cluster, "test")
    script = f"""
    host=$(tail -1 "$TUPLELOG_HOST_FILE")
    model='cd {cluster.working_directory}
        mkdir started 2>/dev/null || {{ echo 1; exit; }}
        trap "echo 0; exit" TERM
        sleep 600 >/dev/null 2>&1 &
        echo "$TUPLELOG_SOURCE_IP $$ $(ps -o ppid= $PPID)" > running; wait'
    tuplelog tuple put result "$("$TUPLELOG_LAUNCH" "$host" "$model")"
    """
    exec_command = ["tuplelog", "exec", "--scratch-dir", "scratch", "--state-dir", "RESTART"]
    options = ["--machine-count", "2", "--max-failures", "1"]
    space.submit_job(*options, "--", *exec_command, "--", "sh", "-ec", script)
    assert poll_until(lambda: space.read_lines("running"), 60)
    ip, model_pid, shim_pid = space.read_lines("running")[0].split()
    (agent,) = [node for node in cluster.get_nodes("agent") if node.ip == ip]
    if is_agent_stopped:
        send_signal([agent.pid], signal.SIGTERM)
        assert poll_until(lambda: not is_running(agent.pid), 60)
        cluster.start()
    else:
        send_signal([int(shim_pid)], signal.SIGTERM)
        assert poll_until(lambda: not is_running(int(model_pid)), 60)
    space.wait_for_job()
    assert space.read_all(("result", int)) == [("result", 1)]


def is_running(pid: int) -> bool:
    try:
        return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
    except OSError:
        return False


@pytest.mark.parametrize(
    ("name", "options"), [("model.c", ()), ("model.f90", ()), ("model.f90", ("static-client",))]
)
def test_kill_in_the_last_flush_below_a_pipeline_restarts_the_worker(
    space: Space, name: str, options: tuple[str, ...]
) -> None:
    """The first start has a file size limit of 0, so the flush of `exit` gets SIGXFSZ."""
    sources = {
        "model.c": f"""{C_PROLOGUE} int main(void) {{
            {OPEN} if (tuplelog_finish(process)) return 1;
            fputs("complete\\n", fopen("output", "w"));
        }}""",
        "model.f90": """use tuplelog
            type(tuplelog_process) :: process
            call tuplelog_open(process)
            call tuplelog_finish(process)
            open (10, file="output", access="stream")
            write (10) "complete" // new_line("")
            end""",
    }
    program = compile_program(space, name, sources[name], *options)
    script = '(ulimit -c 0; mkdir started && ulimit -f 0; exec "$0") | cat'
    result = space.run_job("--", "sh", "-c", script, program)
    assert (result.returncode, space.read_lines("output")) == (0, ["complete"]), result


@pytest.mark.parametrize("standard", ["c++11", "c++20"])
def test_finish_fails_during_an_exception_with_a_static_cpp_library(
    space: Space, standard: str
) -> None:
    source = """#include <tuplelog.h>
    #include <memory>
    int main() try {
      tuplelog_process *process;
      tuplelog_options options = {nullptr, "test", "main", 0};
      if (tuplelog_open(&options, &process)) return 1;
      std::unique_ptr<tuplelog_process, decltype(&tuplelog_finish)> guard(process, tuplelog_finish);
      throw 0;
    } catch (int code) { return code; }"""
    options = ["-static-libstdc++", f"-std={standard}", "-Wall", "-Werror"]
    program = compile_program(space, "model.cpp", source, *options)
    subprocess.run([program], env=space.cluster.get_environment(), check=True)
    Space(space.cluster, "test").open().close()


def test_filter_completes_its_file_after_the_exit_of_the_worker(space: Space) -> None:
    script = "exec > >(sleep 2; cat > output); echo complete"
    result = space.run_job("--stream-count", "0", "--", "bash", "-c", script)
    assert (result.returncode, space.read_lines("output")) == (0, ["complete"]), result


def test_checkpoint_waits_until_the_printed_output_is_written(space: Space) -> None:
    """A limit on the file size of the shim stands for a full disk, which its next start lacks."""
    program = """
    import os, resource, signal, tuplelog
    with tuplelog.open() as process:
        if process.restored_checkpoint is None:
            if not os.path.exists("started"):
                open("started", "w").close()
                resource.prlimit(os.getppid(), resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
                signal.alarm(3)
            print("energy 7")
            process.checkpoint(b"printed", wait=True)
            os.abort() if signal.alarm(0) else None
    """
    space.submit_job(*create_command(program))
    assert "energy 7" in space.wait_for_job()


@pytest.mark.parametrize("operation", ["drain", "suspend", "restart"])
def test_successor_does_not_run_beside_the_worker_of_a_dead_agent(
    cluster: Cluster, operation: str
) -> None:
    cluster.start("--servers", "1", "--agents", "2")
    space = Space(cluster, "test")
    script = """
    if mkdir started; then echo $$ > original; exec sleep 600; fi
    if grep -q ') [^Z]' /proc/$(cat original)/stat; then echo overlap >> overlaps; fi"""
    space.submit_job("--stream-count", "0", "--", "sh", "-c", script)
    assert poll_until(lambda: space.read_lines("original"), 60)
    (agent,) = [node for node in cluster.get_nodes("agent") if node.list_worker_pids()]
    kill_processes([agent.pid])

    def is_agent_down() -> bool:
        return not all(row["up"] for row in cluster.get_status()["agents"])

    assert poll_until(is_agent_down, 60)
    if operation == "drain":
        cluster.run_checked("node", "drain", agent.name)
        assert space.wait_for_job_end(3) == "running"
        return
    if operation == "suspend":
        space.control_job("suspend", "--timeout", "0")
        space.control_job("resume")
    else:
        cluster.run_checked("process", "restart", "worker-0")
    space.wait_for_job()
    assert space.read_lines("overlaps") == []


@pytest.mark.parametrize("options", [(), ("static-client", "-static")])
def test_thread_is_cancelled_in_sigwait(space: Space, options: tuple[str, ...]) -> None:
    source = f"""{C_PROLOGUE}
    #include <pthread.h>
    static void *wait_for_signal(void *set) {{ int number; sigwait(set, &number); return NULL; }}
    int main(void) {{
      pthread_t thread;
      {BLOCK_SIGNAL}
      pthread_create(&thread, NULL, wait_for_signal, &set);
      {OPEN}
      pthread_cancel(thread);
      pthread_join(thread, NULL);
      {FINISH}
    }}"""
    expect_complete_result(space, "--", compile_program(space, "model.c", source, *options))
