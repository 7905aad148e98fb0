#!/usr/bin/env python3
"""Shows, second by second, what a disk does under plain writers or under any command. journal/lasting-storm.md has the findings.

    probe.py writers DIR MODE MB_PER_SECOND SECONDS [KEEP_SECONDS]
    probe.py command ./millrace bench storm ... --json

Three writers append and sync every 6 ms, as three nodes do. What they owe goes into the next write, up to 8 MiB. MODE is one of:
    keep       new files, and none is deleted
    delete     new files, each deleted KEEP_SECONDS after it is full
    allocate   the same, but each file's blocks are allocated first
    shrink     the same, but each is cut down a MiB at a time
    reuse      a file is written over KEEP_SECONDS after it is full
"""

import collections
import json
import mmap
import multiprocessing
import os
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time

WRITERS = 3
NODE_CORES = 8
SEGMENT_BYTES = 64 << 20
LARGEST_WRITE_BYTES = 8 << 20
BLOCK_BYTES = 4096


def shrink(path):
    for size in range(SEGMENT_BYTES, -1, -1 << 20):
        os.truncate(path, size)
        time.sleep(0.003)
    os.unlink(path)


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
            threading.Thread(target=shrink if mode == "shrink" else os.unlink, args=[old]).start()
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
        cores = [[int(field) * 10 for field in line.split()[1:]] for line in stat if re.match(r"cpu\d", line)]
    with open("/proc/pressure/io") as pressure:
        waited = int(pressure.readline().split("total=")[1])
    return {
        "written MB": disk[6] * 512e-6,
        "discarded MB": disk[13] * 512e-6,
        "I/O pressure ms": waited / 1000,
        "idle ms": sum(core[3] + core[4] for core in cores[:NODE_CORES]),
        "stolen ms": sum(core[7] for core in cores[:NODE_CORES]),
        "stolen elsewhere ms": sum(core[7] for core in cores[NODE_CORES:]),
    }


def watch(folder, is_running):
    """By Unix second, what the counters rose by, and the slowest of the small syncs that this makes every 20 ms."""
    seconds, second, before, slowest = {}, int(time.time()), counters(folder), 0
    with tempfile.TemporaryFile(dir=folder) as file:
        while is_running():
            began = time.time()
            os.pwrite(file.fileno(), b"x", 0)
            os.fdatasync(file.fileno())
            slowest = max(slowest, time.time() - began)
            time.sleep(0.02)
            if int(time.time()) > second:
                after = counters(folder)
                seconds[second] = {"sync ms": slowest * 1000} | {name: after[name] - before[name] for name in after}
                second, before, slowest = int(time.time()), after, 0
    return seconds


def summarize(rows):
    step = -(-len(rows) // 12)
    print(f"Means of each {step} s")
    for name in rows[0]:
        steps = [rows[first : first + step] for first in range(0, len(rows), step)]
        print(f"{name}:", *(round(statistics.mean(row[name] for row in each)) for each in steps))


def writers(parent, mode, megabytes, seconds, keep_seconds="25"):
    slowest_ms = multiprocessing.Array("i", int(seconds) + 1)
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        job = (folder, mode, float(megabytes) * 1e6 / WRITERS, int(seconds), int(keep_seconds), slowest_ms)
        processes = [multiprocessing.Process(target=write, args=job) for _ in range(WRITERS)]
        for process in processes:
            process.start()
        summarize(list(watch(folder, lambda: any(process.is_alive() for process in processes)).values()))
    print("Slowest write and sync of each second, ms:", *slowest_ms[:-1])


def command(*words):
    process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines = []
    reader = threading.Thread(target=lambda: lines.extend((time.time(), line) for line in process.stdout))
    reader.start()
    seconds = watch(tempfile.gettempdir(), reader.is_alive)
    report = json.loads(lines[-1][1])
    began = min(at - int(found[1]) for at, line in lines if (found := re.match(r" *(\d+) s  (calm|storm)", line)))
    calm, delays = report["run"]["warmup"], report["storm_p99_by_second"]
    rows = {at: {"p99": p99} | seconds[unix] for at, p99 in enumerate(delays, calm) if (unix := int(began) + at) in seconds}
    summarize(list(rows.values()))
    print("The slowest seconds, with the same figures")
    for at in sorted(sorted(rows, key=lambda at: -rows[at]["p99"])[:6]):
        print(f"{at}:", *(round(value) for value in rows[at].values()))
    text = "".join(line for _, line in lines)
    for account in re.findall(r"^Second \d+, in the storm.*?\n\n", text, re.M | re.S)[:2]:
        print(re.sub(r" (on|by) [\d.:]+|,? in the storm", "", re.sub(r"\s+", " ", account)))
    print("Cores:", *(f"{name} {float(cores):.2f}" for name, cores in re.findall(r"^(\w+) +\d\.\d{3} +(\d\.\d{3})$", text, re.M)))
    print({name: report[name] for name in ("passed", "wrong", "missing")}, report["failures"][-1:])
    print({name: report["p99_ms"][name] for name in ("worst_5s", "calm_worst_5s", "ack")}, "median", statistics.median(delays))


if __name__ == "__main__":
    {"writers": writers, "command": command}[sys.argv[1]](*sys.argv[2:])
