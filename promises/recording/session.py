"""A run from start to end: define, load, and then read everything back from every node."""

from functools import partial
from random import Random

from .. import api, layers
from . import kafka, readers, tools
from .connectors import Connector, send_points
from .cursors import from_start
from .definers import Definer
from .heavy_user import use_heavily
from .layered import Story, send_crowd
from .operators import create_many, handle_alarm
from .producers import NumberedProducer, Replayer, send_unnumbered
from .revisers import Replacer, TableKeeper, Widener
from .run import PATIENCE_S, Run
from .tokens import TokenKeeper, read_audit


def record(urls, seed, recorder, meanwhile, broker=None):
    """Loads the cluster while `meanwhile()` runs. When that returns, every node must be on its way back."""
    run = Run(urls, seed, recorder)
    names = ("urls", "stream", "brief_stream", "brief_query", "replay_stream")
    upgrade = run.final_reply("the level", Random(seed), lambda url: api.call(url, "GET", "/v1/upgrade"))
    recorder.write("run", level=upgrade.body["level"], **{name: getattr(run, name) for name in names})
    Definer(run).set_up(run.random())
    run.spawn(run.note_own_pauses)
    _start_writers(run)
    _start_definers(run)
    _start_readers(run)
    last_steps = kafka.start(run, broker) if broker else []
    try:
        meanwhile()
    finally:
        run.stopping.set()
        run.join()
    for step in last_steps:
        run.spawn(partial(step, run.random()))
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
    run.repeat(partial(tools.ingest_file, run), 5)
    run.repeat(Replayer(run).step, 0.15)
    for _ in range(2):
        run.repeat(partial(send_points, run), 0.2)
        run.repeat(Connector(run).step, 0.1)


def _start_definers(run):
    for _ in range(2):
        run.repeat(Definer(run).churn_query, 0.5)
    run.repeat(Definer(run).create_stream, 2)
    run.repeat(Definer(run).fail_halfway, 2)
    run.repeat(Definer(run).renew_stream, 2)
    run.repeat(TableKeeper(run).step, 0.2)
    run.repeat(Replacer(run).step, 1)
    run.repeat(partial(use_heavily, run), 4)
    run.repeat(Widener(run).step, 8)
    for clock in layers.CLOCKS:
        run.repeat(lambda random, clock=clock: Story(run, clock, random).tell(), 0.5)
    run.repeat(partial(send_crowd, run), 4)
    run.repeat(partial(handle_alarm, run), 0.5)
    run.repeat(partial(create_many, run), 3)
    if api.is_secure(run.urls[0]):
        keeper = TokenKeeper(run)
        run.repeat(keeper.issue_and_revoke, 1)
        for url in run.urls:
            run.repeat(partial(keeper.try_revoked, url), 0.1)


def _start_readers(run):
    for url in run.urls:
        run.repeat(readers.steady_subscriber(run, url), 0.1)
        run.repeat(lambda random, url=url: readers.take_pulse(run, url), 0.15)
    run.repeat(partial(readers.read_clock, run), 0.3)
    for _ in range(2):
        run.repeat(readers.hopping_subscriber(run, run.standing), 0.1)
        run.repeat(partial(readers.visit, run), 0.3)
    run.repeat(readers.hopping_subscriber(run, [run.replay_query]), 0.1)
    run.repeat(partial(tools.select, run), 0.3)
    for template in ("sliding", "measured"):
        run.repeat(partial(tools.tail, run, template), 0.5)
    run.repeat(partial(readers.ask_raised, run), 0.3)
    run.repeat(partial(readers.visit_brief_results, run), 0.5)
    run.repeat(partial(readers.sample_log, run), 0.3)


def _read_back(run, url, end):
    cursors, goal = from_start(run.standing + run.churned), readers.Goal(end, end)
    run.insist(f"all results from {url}", lambda: readers.follow(run, url, cursors, "final", PATIENCE_S, until=goal))
    replayed = from_start([run.replay_query])
    run.insist(
        f"the replay's results from {url}",
        lambda: readers.follow(run, url, replayed, "final", PATIENCE_S, until=readers.Goal(run.replay_watermark, end)),
    )
    for stream in (run.stream, run.replay_stream):
        run.insist(f"all of {stream} from {url}", lambda: readers.read_log(run, url, stream, 0))
    holds = f"/v1/streams/{run.stream}/holds"
    run.insist(f"the holds from {url}", lambda: readers.read_all(run, "holds", url, holds))
    rejected = api.records_path(run.unread_stream + "_rejected")
    run.insist(f"the rejected rows from {url}", lambda: readers.read_all(run, "rejected", url, rejected))
    if api.is_secure(url):
        run.insist(f"the audit record from {url}", lambda: read_audit(run, url))
