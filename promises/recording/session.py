"""A run from start to end: define, load, and then read everything back from every node."""

from functools import partial

from .. import api
from . import readers
from .definers import Definer
from .producers import NumberedProducer, send_unnumbered
from .run import PATIENCE_S, Run


def record(urls, seed, recorder, meanwhile):
    """Loads the cluster while `meanwhile()` runs. When that returns, every node must be on its way back."""
    run = Run(urls, seed, recorder)
    recorder.write("run", urls=urls, stream=run.stream, brief_stream=run.brief_stream, brief_query=run.brief_query)
    Definer(run).set_up(run.random())
    _start_writers(run)
    _start_readers(run)
    try:
        meanwhile()
    finally:
        run.stopping.set()
        run.join()
    end = api.now() + 1000
    for url in urls:
        run.spawn(partial(_read_back, run, url, end))
    run.join()


def _start_writers(run):
    for stream, threads in [(run.stream, 6), (run.stream, 3), (run.stream, 1), (run.brief_stream, 1)]:
        producer = NumberedProducer(run, stream)
        for _ in range(threads):
            run.repeat(producer.step, 0.15)
    for url in run.urls:
        run.repeat(partial(send_unnumbered, run, url), 0.15)
    for _ in range(2):
        run.repeat(Definer(run).churn_query, 0.5)
    run.repeat(Definer(run).create_stream, 2)
    run.repeat(Definer(run).fail_halfway, 2)


def _start_readers(run):
    for url in run.urls:
        run.repeat(readers.steady_subscriber(run, url), 0.1)
        run.repeat(lambda random, url=url: readers.take_pulse(run, url), 0.15)
    run.repeat(partial(readers.read_clock, run), 0.3)
    for _ in range(2):
        run.repeat(readers.hopping_subscriber(run), 0.1)
        run.repeat(partial(readers.visit, run), 0.3)
    run.repeat(partial(readers.visit_brief_results, run), 0.5)
    run.repeat(partial(readers.sample_log, run), 0.3)


def _read_back(run, url, end):
    cursors = dict.fromkeys(run.standing + run.churned, 0)
    run.insist(f"all results from {url}", lambda: readers.follow(run, url, cursors, "final", PATIENCE_S, until=end))
    run.insist(f"the whole log from {url}", lambda: readers.read_log(run, url, run.stream, 0))
