#!/usr/bin/env python3
"""Offers a running cluster more than it can take, open loop, and reports what becomes of the records that it accepts.

A result's delay is counted as in the storm. Refused requests are abandoned. Wide values make the bytes the limit, and many sums the cores.
"""
import argparse
import asyncio
import collections
import itertools
import json
import os
import time

SLIDE_MS = 200
CHUNK_ROWS = 2048
PRODUCERS = 90
CALM_S = 4


def now_ms():
    return time.time() * 1000


def chunk(bits):
    """One BIGINT column of random values, in the binary format."""
    return bytes([1, 1, 0x80, 0x10, 0, 0, bits]) + os.urandom(CHUNK_ROWS * bits // 8)


class Node:
    def __init__(self, address):
        self.address = address
        self.idle = []

    async def post(self, path, body, headers=""):
        """Gives the reply's status, its headers, and the connection, from which its body is still to be read."""
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(*self.address.split(":"))
        head = f"POST {path} HTTP/1.1\r\nHost: {self.address}\r\nContent-Length: {len(body)}\r\n{headers}\r\n"
        writer.write(head.encode() + body)
        status, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().lower().strip().split("\r\n")
        return int(status.split()[1]), dict(line.split(": ", 1) for line in lines), (reader, writer)

    async def call(self, path, body, headers=""):
        status, fields, connection = await self.post(path, body, headers)
        reply = json.loads(await connection[0].readexactly(int(fields["content-length"])))
        self.idle.append(connection)
        return status, reply

    async def sql(self, text):
        status, reply = await self.call("/v1/sql", text.encode(), "Content-Type: text/plain\r\n")
        assert status == 200, reply


class Trial:
    def __init__(self, options):
        self.nodes = [Node(address) for address in options.nodes.split(",")]
        self.stream = f"overload_{os.urandom(4).hex()}"
        self.body = chunk(options.bits) * options.chunks
        self.sent = 0
        self.accepted = collections.Counter()
        self.longest_wait = collections.Counter()
        self.results = {}
        self.progress = 0
        self.refused_at = []
        self.failures = collections.Counter()

    async def define(self, sums):
        outputs = "".join(f", SUM(SQRT(x + {i}.5)) AS s{i}" for i in range(sums))
        await self.nodes[0].sql(f"""
            CREATE STREAM {self.stream} (x BIGINT) WITH (retention = '10 seconds');
            CREATE QUERY {self.stream}_n AS SELECT COUNT(*) AS n{outputs}
            FROM TUMBLE({self.stream}, accepted_at, INTERVAL '{SLIDE_MS} ms') GROUP BY window_end""")

    async def follow(self):
        for node in itertools.cycle(self.nodes):
            error = await self.follow_on(Node(node.address))
            assert error["retryable"], error

    async def follow_on(self, node):
        """Gives the error that ends the subscription."""
        wanted = json.dumps({"queries": [{"name": self.stream + "_n", "after": max(self.results, default=0)}]})
        status, fields, (reader, _writer) = await node.post("/v1/subscribe", wanted.encode())
        if status != 200:
            return json.loads(await reader.readexactly(int(fields["content-length"])))["error"]
        unread = b""
        while size := int(await reader.readline(), 16):
            *lines, unread = (unread + (await reader.readexactly(size + 2))[:-2]).split(b"\n")
            for line in map(json.loads, filter(bytes.strip, lines)):
                if "error" in line:
                    return line["error"]
                if "rows" in line:
                    self.results[line["window_end"]] = (line["rows"][0]["n"], now_ms())
                self.progress = line.get("progress", self.progress)

    async def send(self, number, due_ms):
        headers = (f"Content-Type: application/x-millrace-rows\r\nProducer-Id: {self.stream}-{number % PRODUCERS}\r\n"
                   f"Producer-Seq: {number // PRODUCERS}\r\n")
        node = self.nodes[number % len(self.nodes)]
        status, reply = await node.call(f"/v1/streams/{self.stream}/records", self.body, headers)
        if status == 200:
            end = (reply["accepted_at"] // SLIDE_MS + 1) * SLIDE_MS
            self.accepted[end] += reply["accepted"]
            self.longest_wait[end] = max(self.longest_wait.get(end, -1e9), reply["accepted_at"] - due_ms)
        elif status == 429:
            self.refused_at.append(due_ms)
        else:
            self.failures[reply["error"]["code"]] += 1

    async def offer(self, rate, seconds, requests):
        began = now_ms()
        for index in range(int(rate * seconds)):
            due_ms = began + 1000 * index / rate
            await asyncio.sleep(max(0, due_ms - now_ms()) / 1000)
            requests.append(asyncio.create_task(self.send(self.sent, due_ms)))
            self.sent += 1
        return now_ms()

    def report(self, rate, rows, began, ended):
        ends = [end for end in sorted(self.accepted) if began < end <= ended]
        delays = [round(self.results.get(end, (0, 1e15))[1] - end + self.longest_wait[end]) for end in ends]
        taken = sum(self.accepted[end] for end in ends) / rows / ((ended - began) / 1000)
        # A request that failed may be in the log all the same.
        in_doubt = rows * sum(self.failures.values())
        wrong = sum(not 0 <= self.results.get(end, (0,))[0] - count <= in_doubt for end, count in self.accepted.items())
        first_second = 1000 // SLIDE_MS
        print(f"offered {rate:.0f}/s, accepted {taken:.0f}/s ({taken * len(self.body) / 1e6:.1f} MB/s);"
              f" delay: median {sorted(delays)[len(delays) // 2]}, longest {max(delays[:first_second])} in the first second"
              f" and {max(delays[first_second:])} later; last refusal {max(self.refused_at + [ended]) - ended:.0f} ms after;"
              f" {wrong} wrong windows; failures {dict(self.failures)}", flush=True)


async def run(options, rate):
    trial = Trial(options)
    await trial.define(options.sums)
    following = asyncio.create_task(trial.follow())
    requests = []
    began = await trial.offer(options.calm, CALM_S, requests)
    ended = await trial.offer(rate, options.seconds, requests)
    await trial.offer(options.calm, CALM_S, requests)
    await asyncio.gather(*requests)
    while trial.progress < max(trial.accepted):
        if (await asyncio.wait([following], timeout=0.1))[0]:
            raise SystemExit(f"the subscription ended: {following.exception()!r}")
    following.cancel()
    trial.report(rate, CHUNK_ROWS * options.chunks, began, ended)
    await trial.nodes[0].sql(f"DROP QUERY {trial.stream}_n; DROP STREAM {trial.stream}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", help="HOST:PORT,HOST:PORT,...")
    parser.add_argument("rates", nargs="+", type=float, help="requests a second, a trial for each")
    parser.add_argument("--calm", type=float, default=50, help="requests a second before and after")
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--chunks", type=int, default=2, help=f"of {CHUNK_ROWS} rows, in each request")
    parser.add_argument("--bits", type=int, default=48, help="in each value")
    parser.add_argument("--sums", type=int, default=0, help="for each row to be added to")
    arguments = parser.parse_args()
    for each in arguments.rates:
        asyncio.run(run(arguments, each))
