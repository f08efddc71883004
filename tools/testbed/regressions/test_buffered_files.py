"""A checkpoint flushes the files of libraries and of programs with threads, and corrupts none."""

import subprocess
import sys
import textwrap

import pytest

from testbed.network import run_shell
from testbed.regressions.test_durable_output import build_program, run_client
from testbed.space import Space


def run_python(space: Space, program: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    return run_client(space, sys.executable, "-c", textwrap.dedent(program), *arguments)


def test_checkpoint_changes_no_byte_of_a_gzip_file(space: Space) -> None:
    """A replay may put that file."""
    program = """
    import gzip, io, tuplelog
    buffer = io.BytesIO()
    with tuplelog.open() as process:
        first = gzip.GzipFile("a", "wb", 9, buffer, 0)
        with first, gzip.GzipFile("a", "wb", mtime=0) as file:
            first.write(b"before"), file.write(b"before")
            process.checkpoint(b"1")
    assert buffer.getvalue() == open("a", "rb").read()
    """
    assert run_python(space, program).returncode == 0


@pytest.mark.parametrize(
    "statement",
    ["sum(range(50_000)); print(file=log, flush=True)", "pipe.readline()"],
    ids=["logger", "reader"],
)
def test_checkpoint_flushes_a_file_beside_the_file_calls_of_a_thread(
    space: Space, statement: str
) -> None:
    program = f"""
    import os, threading, tuplelog
    log, pipe, file = open("log", "w"), open(os.pipe()[0]), open("history", "a+")
    def run_thread():
        while True:
            {statement}
    threading.Thread(target=run_thread, daemon=True).start()
    with tuplelog.open() as process:
        for step in range(1, 21):
            file.write("x")
            process.checkpoint(b"1")
            assert os.path.getsize("history") == step
    os._exit(0)
    """
    result = run_python(space, program)
    assert result.returncode == 0, result


def test_checkpoint_returns_in_a_critical_section_that_a_write_awaits(space: Space) -> None:
    source = """
    program model
      use omp_lib
      use tuplelog
      type(tuplelog_process) :: process
      integer, volatile :: stage = 0
      integer :: status(13)
      call tuplelog_open(process)
      open (10, file="a")
      open (11, file="b", access="stream")
      write (11) "before"
      !$omp parallel num_threads(2)
      if (omp_get_thread_num() == 0) then
        !$omp critical
        stage = 1
        do while (stage /= 2)
        end do
        call tuplelog_add_variable(process, "step", 1)
        call tuplelog_checkpoint_variables(process)
        call stat("b", status)
        !$omp end critical
      else
        do while (stage /= 1)
        end do
        write (10, *) enter_section()
      end if
      !$omp end parallel
      call tuplelog_finish(process)
      print *, status(8)
    contains
      integer function enter_section()
        stage = 2
        !$omp critical
        enter_section = 1
        !$omp end critical
      end function
    end program
    """
    result = run_client(space, *build_program(space.cluster.working_directory, "model.f90", source))
    assert (result.returncode, result.stdout.strip()) == (0, "6"), result


# It appends a record and saves, beside a file in define mode. A second argument prints the record.
NETCDF_SOURCE = r"""
#include <assert.h>
#include <netcdf.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <tuplelog.h>
#include <unistd.h>
int main(int argument_count, char **arguments) {
  int mode = strtol(arguments[1], NULL, 0), file, dimension, variable, other, value = 0;
  tuplelog_process *process;
  if (argument_count > 2) {
    assert(!nc_open("history.nc", 0, &file) && !nc_get_var1_int(file, 0, (size_t[]){0}, &value));
    return printf("%d", value) < 0;
  }
  assert(!tuplelog_open(NULL, &process) && !nc_create("history.nc", mode, &file));
  assert(!nc_def_dim(file, "time", NC_UNLIMITED, &dimension));
  assert(!nc_def_var(file, "depth", NC_INT, 1, &dimension, &variable) && !nc_enddef(file));
  assert(!nc_create("other.nc", mode, &other) && !nc_def_dim(other, "x", 1, &dimension));
  assert(!nc_put_var1_int(file, variable, (size_t[]){0}, (int[]){4000}));
  assert(!chdir("/") && !tuplelog_checkpoint(process, "1", 1, true));
  assert(!nc_enddef(other) && !nc_close(other));
  raise(SIGKILL);
}
"""


@pytest.mark.parametrize("mode", ["0", "0x200", "0x1000"], ids=["classic", "offset64", "hdf5"])
def test_checkpoint_flushes_a_netcdf_file(space: Space, mode: str) -> None:
    directory = space.cluster.working_directory
    (directory / "model.c").write_text(NETCDF_SOURCE)
    run_shell(f"cd {directory}; cc model.c $(pkg-config --cflags --libs tuplelog netcdf)")
    result = run_client(space, "./a.out", mode)
    assert result.returncode == -9, result
    assert run_client(space, "./a.out", mode, "read").stdout == "4000"


IDLE_THREAD_SOURCE = r"""
#include <pthread.h>
#include <unistd.h>
static void *wait_forever(void *unused) { for (;;) pause(); }
__attribute__((constructor)) static void start_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, wait_forever, NULL);
}
"""


@pytest.mark.parametrize(
    ("soname", "is_flushed"), [("libopenblas.so.0", True), ("libmodel.so.0", False)]
)
def test_library_that_is_loaded_through_a_link_is_identified_by_its_soname(
    space: Space, soname: str, is_flushed: bool
) -> None:
    """In conda, NumPy loads OpenBLAS as `libcblas.so.3`."""
    directory = space.cluster.working_directory
    (directory / "model.c").write_text(NETCDF_SOURCE)
    (directory / "thread.c").write_text(IDLE_THREAD_SOURCE)
    run_shell(f"""
        cd {directory}; cc model.c $(pkg-config --cflags --libs tuplelog netcdf)
        cc -shared -fPIC -pthread thread.c -Wl,-soname,{soname} -o {soname}
        ln -s {soname} libcblas.so.3
    """)
    result = run_client(space, "env", "LD_PRELOAD=./libcblas.so.3", "./a.out", "0")
    assert result.returncode == -9, result
    assert (run_client(space, "./a.out", "0", "read").stdout == "4000") == is_flushed


def test_thread_of_jemalloc_does_not_prevent_a_flush(space: Space) -> None:
    """pandas imports pyarrow, whose `libarrow` starts that thread."""
    directory = space.cluster.working_directory
    (directory / "model.c").write_text(NETCDF_SOURCE)
    naming = 'NULL);\n  pthread_setname_np(thread, "jemalloc_bg_thd");'
    (directory / "thread.c").write_text(IDLE_THREAD_SOURCE.replace("NULL);", naming))
    run_shell(f"""
        cd {directory}; cc model.c $(pkg-config --cflags --libs tuplelog netcdf)
        cc -D_GNU_SOURCE -shared -fPIC -pthread thread.c -o libarrow.so
    """)
    result = run_client(space, "env", "LD_PRELOAD=./libarrow.so", "./a.out", "0")
    assert result.returncode == -9, result
    assert run_client(space, "./a.out", "0", "read").stdout == "4000"


@pytest.mark.parametrize(
    "statement",
    [
        'os.close(descriptor); file = open("a", "w"); gc.collect()',
        'file = os.fdopen(descriptor, "w")',
    ],
    ids=["reopened", "fdopen"],
)
def test_checkpoint_flushes_a_file_that_had_no_stream_at_the_last_one(
    space: Space, statement: str
) -> None:
    """`objects` makes the search slow, so its result is reused."""
    program = f"""
    import gc, os, tuplelog
    objects = [[] for _ in range(3_000_000)]
    descriptor = os.open("a", os.O_WRONLY | os.O_CREAT)
    process = tuplelog.open()
    process.checkpoint(b"1", wait=True)
    {statement}
    file.write("before")
    process.checkpoint(b"2", wait=True)
    os.kill(os.getpid(), 9)
    """
    result = run_python(space, program)
    assert result.returncode == -9, result
    assert (space.cluster.working_directory / "a").read_text() == "before"


# Only rank 0 saves, beside a parallel file. It fails unless that has flushed its serial file.
PARALLEL_HDF5_SOURCE = r"""
#include <assert.h>
#include <hdf5.h>
#include <stdlib.h>
#include <tuplelog.h>
int main(void) {
  tuplelog_process *process;
  int rank;
  MPI_Init(NULL, NULL), MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  hid_t properties = H5Pcreate(H5P_FILE_ACCESS);
  H5Pset_fapl_mpio(properties, MPI_COMM_WORLD, MPI_INFO_NULL);
  hid_t parallel_file = H5Fcreate("parallel.h5", H5F_ACC_TRUNC, H5P_DEFAULT, properties);
  if (rank == 0) {
    hid_t file = H5Fcreate("serial.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
    H5Gcreate2(file, "salinity", H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    assert(!tuplelog_open(NULL, &process) && !tuplelog_checkpoint(process, "1", 1, true));
    assert(!system("grep -q salinity serial.h5") && !tuplelog_finish(process));
  }
  return H5Fclose(parallel_file) || MPI_Finalize();
}
"""


def test_checkpoint_makes_no_collective_call_of_hdf5(space: Space) -> None:
    directory = space.cluster.working_directory
    (directory / "model.c").write_text(PARALLEL_HDF5_SOURCE)
    run_shell(f"cd {directory}; mpicc model.c $(pkg-config --cflags --libs tuplelog hdf5-mpich)")
    result = run_client(space, "mpiexec", "-n", "2", "./a.out")
    assert (result.returncode, "HDF5-DIAG" in result.stderr) == (0, False), result


# Each writes "before" to the file "a" beside a thread of its own, saves, and is killed.
THREADED_SOURCES = {
    "model.py": """
    import concurrent.futures, os, threading, tuplelog
    def compute():
        while True:
            pass
    pool = concurrent.futures.ThreadPoolExecutor()
    pool.submit(int).result()
    threading.Thread(target=compute).start()
    with tuplelog.open() as process:
        file = open("a", "w")
        file.write("before")
        process.checkpoint(b"1", wait=True)
        os.kill(os.getpid(), 9)
    """,
    "model.c": """
    #include <pthread.h>
    #include <signal.h>
    #include <stdio.h>
    #include <tuplelog.h>
    static void *read_input(void *input) {
      for (;;) fgetc(input);
    }
    int main(void) {
      tuplelog_process *process;
      pthread_t thread;
      pthread_create(&thread, NULL, read_input, fopen("/dev/zero", "r"));
      fputs("before", fopen("a", "w"));
      if (tuplelog_open(NULL, &process) || tuplelog_checkpoint(process, "1", 1, true)) return 1;
      raise(SIGKILL);
    }
    """,
    "model.f90": """
    program model
      use tuplelog
      type(tuplelog_process) :: process
      call tuplelog_open(process)
      open (10, file="a", access="stream")
      write (10) "before"
      !$omp parallel num_threads(2)
      !$omp master
      call tuplelog_add_variable(process, "step", 1)
      call tuplelog_checkpoint_variables(process, wait=.true.)
      call kill(getpid(), 9)
      !$omp end master
      !$omp end parallel
    end program
    """,
}


@pytest.mark.parametrize("name", THREADED_SOURCES)
def test_checkpoint_flushes_the_files_of_a_program_with_threads(space: Space, name: str) -> None:
    directory = space.cluster.working_directory
    result = run_client(space, *build_program(directory, name, THREADED_SOURCES[name]))
    assert (result.returncode, (directory / "a").read_text()) == (-9, "before"), result


# Each saves 300 checkpoints, while its threads write files and check them.
STRESS_SOURCES = {
    "model.py": """
    import concurrent.futures, json, random, sys, time, tuplelog
    sys.setswitchinterval(1e-5)
    def write_files(index):
        path, generator = f"file-{index}", random.Random(index)
        while not is_done:
            values = [generator.random() for _ in range(generator.randrange(600))]
            json.dump(values, open(path, "w"))
            assert json.load(open(path)) == values
            with open(path, generator.choice(["wb", "w+b"])) as file:
                for number in range(20):
                    file.write(b"%5d" % number)
                    assert file.tell() == 5 * number + 5
                    time.sleep(generator.random() / 1000)
                    if file.readable():
                        file.seek(5 * number)
                        assert int(file.read(generator.choice([5, -1]))) == number
            assert [*map(int, open(path).read().split())] == [*range(20)]
    is_done = False
    with tuplelog.open() as process, concurrent.futures.ThreadPoolExecutor(3) as pool:
        results = pool.map(write_files, range(3))
        for _ in range(300):
            process.checkpoint(b"1")
        is_done = True
        list(results)
    """,
    "model.c": """
    #include <assert.h>
    #include <pthread.h>
    #include <stdatomic.h>
    #include <stdio.h>
    #include <tuplelog.h>
    static atomic_bool is_done;
    static void *write_files(void *path) {
      while (!is_done) {
        FILE *file = fopen(path, "w+");
        int count = 0, number;
        for (number = 0; number < 3000; number++) fprintf(file, "%d ", number);
        for (rewind(file); fscanf(file, "%d", &number) == 1;) assert(number == count++);
        assert(count == 3000 && !fclose(file));
      }
      return NULL;
    }
    int main(void) {
      tuplelog_process *process;
      pthread_t threads[2];
      assert(!tuplelog_open(NULL, &process));
      pthread_create(threads, NULL, write_files, "a");
      pthread_create(threads + 1, NULL, write_files, "b");
      for (int step = 0; step < 300; step++) assert(!tuplelog_checkpoint(process, "1", 1, false));
      is_done = true;
      pthread_join(threads[0], NULL), pthread_join(threads[1], NULL);
      return tuplelog_finish(process);
    }
    """,
    "model.f90": """
    program model
      use omp_lib
      use tuplelog
      type(tuplelog_process) :: process
      logical, volatile :: is_done = .false.
      integer :: step, unit, number, values(50)
      character(9) :: path
      call tuplelog_open(process)
      !$omp parallel num_threads(4) private(unit, number, values, path)
      if (omp_get_thread_num() == 0) then
        do step = 1, 300
          call tuplelog_add_variable(process, "step", step)
          call tuplelog_checkpoint_variables(process)
        end do
        is_done = .true.
      end if
      do while (.not. is_done)
        unit = 10 + omp_get_thread_num()
        write (path, '(i0)') unit
        if (unit == 11) then
          open (newunit=unit, file=path, status="replace")
        else
          open (unit, file=path, status="replace")
        end if
        do number = 1, size(values)
          write (unit, *) number
        end do
        rewind (unit)
        read (unit, *) values
        if (any(values /= [(number, number = 1, size(values))])) error stop
        close (unit)
      end do
      !$omp end parallel
      call tuplelog_finish(process)
    end program
    """,
}


@pytest.mark.parametrize("name", STRESS_SOURCES)
def test_flush_corrupts_no_file_of_another_thread(space: Space, name: str) -> None:
    command = build_program(space.cluster.working_directory, name, STRESS_SOURCES[name])
    result = run_client(space, "env", "TUPLELOG_SYNC_OUTPUT=false", *command)
    assert result.returncode == 0, result


def test_checkpoint_leaves_the_end_of_an_asynchronous_read_to_its_wait(space: Space) -> None:
    source = """
    program model
      use tuplelog
      type(tuplelog_process) :: process
      real, asynchronous :: forcing(1000)
      integer :: status
      call tuplelog_open(process)
      open (10, file="forcing", access="stream", asynchronous="yes")
      read (10, asynchronous="yes", iostat=status) forcing
      call tuplelog_add_variable(process, "step", 1)
      call tuplelog_checkpoint_variables(process)
      if (status == 0) wait (10, iostat=status)
      print *, is_iostat_end(status)
      call tuplelog_finish(process)
    end program
    """
    result = run_client(space, *build_program(space.cluster.working_directory, "model.f90", source))
    assert (result.returncode, result.stdout.strip()) == (0, "T"), result
