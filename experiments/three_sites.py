#!/usr/bin/env python3
"""Runs the storm on three sites that are some milliseconds apart, and cuts one of them off at the peak.

Each site is a network namespace. This process carries the packets between them and delays each, so it needs Linux, root, `ip` and
/dev/net/tun, but no netem. The driver has a direct link to each site. Arguments that it does not know go to `millrace bench storm`.

    experiments/three_sites.py --cpus 0-7 --driver-cpus 8-10 --link-cpu 11 --lose leader --rate 2000000
"""
import argparse
import collections
import contextlib
import ctypes
import fcntl
import json
import os
import select
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

SITES = range(3)
TUNSETIFF, IFF_TUN_NO_PI, CLONE_NEWNET = 0x400454CA, 0x1001, 0x40000000
# Large packets keep the Python loop from being the bottleneck.
MTU = 60000
SITE_IN_PACKET = 18
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def space(name):
    return f"sites{os.getpid()}-{name}"


def ip(name, *commands):
    subprocess.run(["ip", "-n", space(name), "-batch", "-"], input="\n".join(commands), text=True, check=True)


def build_network(cleanup):
    """Moves this thread to the driver's namespace, and returns each site's end of the long links."""
    for name in ["driver", *SITES]:
        subprocess.run(["ip", "netns", "add", space(name)], check=True)
        cleanup.callback(subprocess.run, ["ip", "netns", "del", space(name)])
        ip(name, "link set lo up")
    with open("/run/netns/" + space("driver")) as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
    tunnels = []
    for site in SITES:
        tunnels.append(os.open("/dev/net/tun", os.O_RDWR))
        fcntl.ioctl(tunnels[site], TUNSETIFF, struct.pack("16sH", f"far{site}".encode(), IFF_TUN_NO_PI))
        ip("driver", f"link set far{site} netns {space(site)}", f"link add to{site} type veth peer name near netns {space(site)}",
           f"addr add 10.79.{site}.2/24 dev to{site}", f"link set to{site} up")
        ip(site, f"addr add 10.79.{site}.1/24 dev near", "link set near up", f"link set far{site} mtu {MTU} txqueuelen 10000 up",
           f"route add 10.79.0.0/22 dev far{site} src 10.79.{site}.1")
    return tunnels


def carry(tunnels, delay_s, lost, cpu):
    os.sched_setaffinity(0, {cpu})
    under_way = collections.deque()
    while True:
        wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        for tunnel in select.select(tunnels, [], [], wait_s)[0]:
            packet = os.read(tunnel, MTU)
            if packet[0] >> 4 == 4 and lost.isdisjoint((tunnels.index(tunnel), packet[SITE_IN_PACKET])):
                under_way.append((time.monotonic() + delay_s, packet))
        while under_way and under_way[0][0] <= time.monotonic():
            packet = under_way.popleft()[1]
            os.write(tunnels[packet[SITE_IN_PACKET]], packet)


def ask_until_answered(url, body=None):
    deadline = time.monotonic() + 120
    while True:
        try:
            return DIRECT.open(url, body, timeout=5).read()
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.5)


def start_nodes(options, folder, cleanup):
    """Returns each address's site, once all are ready."""
    sites = {f"10.79.{site}.1:{options.port + 2 * n}": site for n in range(options.nodes_a_site) for site in SITES}
    for number, (address, site) in enumerate(sites.items()):
        node = subprocess.Popen(
            ["ip", "netns", "exec", space(site), "taskset", "-c", options.cpus, options.launcher, "node", "--insecure",
             "--data-dir", f"{folder}/{number}", "--address", address, "--join", ",".join(sites), "--rack", f"site{site}"],
            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        cleanup.callback(node.wait)
        cleanup.callback(node.kill)
    ask_until_answered(f"http://{next(iter(sites))}/v1/init", b"")
    for address in sites:
        ask_until_answered(f"http://{address}/v1/ready")
    return sites


def cut_off(which, sites, lost):
    leaders = sites[json.loads(ask_until_answered(f"http://{next(iter(sites))}/v1/status"))["leader"]]
    site = leaders if which == "leader" else (leaders + 1) % len(SITES)
    # The site's own replies go nowhere, so the driver gets silence and no error.
    ip(site, f"route add blackhole 10.79.{site}.2/32")
    lost.add(site)
    print(f"Site {site} is cut off. The leader was in site {leaders}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter, allow_abbrev=False)
    parser.add_argument("--launcher", default=str(Path(__file__).resolve().parent.parent / "millrace"))
    parser.add_argument("--cpus", required=True, help="cores for the nodes to share")
    parser.add_argument("--driver-cpus", required=True)
    parser.add_argument("--link-cpu", type=int, required=True, help="the core that carries the packets")
    parser.add_argument("--nodes-a-site", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=float, default=5)
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--lose", choices=["leader", "other"], help="the site to cut off, at the storm's second line of progress")
    options, storm_arguments = parser.parse_known_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    with contextlib.ExitStack() as cleanup:
        folder = cleanup.enter_context(tempfile.TemporaryDirectory())
        lost = set()
        tunnels = build_network(cleanup)
        threading.Thread(target=carry, args=(tunnels, options.round_trip_ms / 2000, lost, options.link_cpu), daemon=True).start()
        sites = start_nodes(options, folder, cleanup)
        storm = subprocess.Popen(
            ["taskset", "-c", options.driver_cpus, options.launcher, "bench", "storm",
             "--urls", ",".join("http://" + address for address in sites), *storm_arguments],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cleanup.callback(storm.kill)
        storm_lines = 0
        for line in storm.stdout:
            print(line, end="", flush=True)
            storm_lines += "storm in region" in line
            if options.lose and storm_lines == 2 and not lost:
                cut_off(options.lose, sites, lost)
        return storm.wait()


if __name__ == "__main__":
    sys.exit(main())
