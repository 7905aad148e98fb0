#!/usr/bin/env python3
"""Shows, second by second, what a disk does under plain writers or under any command. journal/lasting-storm.md has the findings.

    probe.py writers DIR MODE MB_PER_SECOND SECONDS [KEEP_SECONDS]
    probe.py command ./millrace bench storm ... --json

Three writers append and sync every 6 ms, as three nodes do. What they owe goes into the next write, up to 8 MiB. MODE is one of:
    keep       new files, and none is deleted
    delete     new files, each deleted KEEP_SECONDS after it is full
    allocate   the same, but each file's blocks are allocated first
    reuse      a file is written over KEEP_SECONDS after it is full
"""

import collections
import json
import mmap
import multiprocessing
import os
import subprocess
import sys
import tempfile
import threading
import time

WRITERS = 3
SEGMENT_BYTES = 64 << 20
LARGEST_WRITE_BYTES = 8 << 20
BLOCK_BYTES = 4096


def write(folder, mode, bytes_per_second, seconds, keep_seconds, slowest_ms):
    data = mmap.mmap(-1, LARGEST_WRITE_BYTES)
    data.write(os.urandom(LARGEST_WRITE_BYTES))
    start, written, full = time.time(), 0, collections.deque()
    while time.time() < start + seconds:
        path = f"{folder}/{os.getpid()}-{written}"
        while mode != "keep" and full and full[0][0] < time.time() - keep_seconds:
            old = full.popleft()[1]
            if mode == "reuse":
                os.rename(old, path)
                break
            threading.Thread(target=os.unlink, args=[old]).start()
        file = os.open(path, os.O_CREAT | os.O_WRONLY | os.O_DIRECT)
        if mode == "allocate":
            os.posix_fallocate(file, 0, SEGMENT_BYTES)
        end = written + SEGMENT_BYTES
        while written < end and (began := time.time()) < start + seconds:
            owed = int((began - start) * bytes_per_second - written) // BLOCK_BYTES * BLOCK_BYTES
            written += os.write(file, memoryview(data)[: max(BLOCK_BYTES, min(owed, LARGEST_WRITE_BYTES))])
            os.fdatasync(file)
            took, second = time.time() - began, int(began - start)
            slowest_ms[second] = max(slowest_ms[second], int(took * 1000))
            time.sleep(max(0, 0.006 - took))
        os.close(file)
        full.append((time.time(), path))


def counters(folder):
    device = os.stat(folder).st_dev
    with open(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat") as stat:
        disk = [int(field) for field in stat.read().split()]
    with open("/proc/stat") as stat:
        stolen = int(stat.readline().split()[8])
    with open("/proc/pressure/io") as pressure:
        waited = int(pressure.readline().split("total=")[1])
    return {
        "MB written": disk[6] * 512e-6,
        "writes": disk[4],
        "flushes": disk[15],
        "MB read": disk[2] * 512e-6,
        "MB discarded": disk[13] * 512e-6,
        "ms discarding": disk[14],
        "ms of I/O pressure": waited / 1000,
        "ms stolen": stolen * 10,
    }


def watch(folder, is_running):
    """Prints means over steps that are long enough for a line to have 24."""
    start, samples = time.time(), [counters(folder)]
    while is_running():
        time.sleep(max(0, start + len(samples) - time.time()))
        samples.append(counters(folder))
    step = -(-len(samples) // 24)
    print(f"Each second, in steps of {step} s:")
    for name in samples[0]:
        marks = [sample[name] for sample in samples[::step]]
        print(f"{name}:", *(round((after - before) / step) for before, after in zip(marks, marks[1:])))


def writers(parent, mode, megabytes, seconds, keep_seconds="25"):
    slowest_ms = multiprocessing.Array("i", int(seconds) + 1)
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        job = (folder, mode, float(megabytes) * 1e6 / WRITERS, int(seconds), int(keep_seconds), slowest_ms)
        processes = [multiprocessing.Process(target=write, args=job) for _ in range(WRITERS)]
        for process in processes:
            process.start()
        watch(folder, lambda: any(process.is_alive() for process in processes))
    print("Slowest write and sync of each second, ms:", *slowest_ms[:-1])


def command(*words):
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(words, stdout=output)
        watch(tempfile.gettempdir(), lambda: process.poll() is None)
        output.seek(0)
        report = json.loads(output.readlines()[-1])
    print("p99 of each second, ms:", *report["storm_p99_by_second"])
    print({name: report[name] for name in ("passed", "wrong", "missing", "engine_cores")}, end=" ")
    print({name: report["p99_ms"][name] for name in ("worst_5s", "calm_worst_5s", "ack")})


if __name__ == "__main__":
    {"writers": writers, "command": command}[sys.argv[1]](*sys.argv[2:])
