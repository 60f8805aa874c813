"""The phases of a run: load with faults, recovery, and inspection of the snapshots."""

import contextlib
import threading
import time
from concurrent.futures import Future
from random import Random

from . import topology
from .faults import FaultInjector
from .node import wait_until
from .roster_changes import RosterEditor
from .schedule import LOAD_DURATION_S, create_schedule
from .snapshots import record_images, record_snapshot, take_snapshot
from .workload import Workload

POLL_INTERVAL_S = 1
SNAPSHOT_INTERVAL_S = 22
# Recovery ends when no listing has changed for this long, which exceeds every short lifetime.
QUIET_PERIOD_S = 60
RADIO_TIMEOUT_S = 180
RADIO_PROBE_INTERVAL_S = 20


def start_task(delay_s, function, *arguments):
    """Uses a daemon thread, so that a failed run exits without waiting for it."""
    future = Future()

    def run_task():
        time.sleep(delay_s)
        try:
            future.set_result(function(*arguments))
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_task, daemon=True).start()
    return future


class Run:
    def __init__(self, cluster, seed):
        self.cluster = cluster
        self.seed = seed
        self.is_finished = threading.Event()
        self.note_files = {name: [] for name in topology.DEVICES}

    def run_device(self, name, end_time):
        """Runs the device's workload, and returns it with the poller, which continues."""
        wait_until(lambda: name in self.cluster.started_names, f"{name} is enrolled")
        client = self.cluster.clients[name]
        poller = start_task(0, self.poll_device, client)
        random = Random(f"{self.seed} {name}")
        workload = Workload(client, self.cluster.network, random, self.note_files)
        workload.run_requests(end_time)
        return workload, poller

    def poll_device(self, client):
        while not self.is_finished.wait(POLL_INTERVAL_S):
            client.poll_node()

    def probe_channel(self, workload):
        """Sends urgent notes until the clinic lists one. The worker may have to learn its reset."""
        log, clinic = self.cluster.log, self.cluster.clients["clinic"]
        start, message_ids = log.get_time(), set()
        for count in range(RADIO_TIMEOUT_S):
            if count % RADIO_PROBE_INTERVAL_S == 0:
                message_ids.add(workload.send_urgent_note("clinic").get("message_id"))
            time.sleep(1)
            if (message_ids - {None}) & {e["message_id"] for e in clinic.views["inbox"].values()}:
                break
        log.append_event("visit", node=workload.name, start=start)

    def wait_for_quiescence(self):
        log, sources = self.cluster.log, [*self.cluster.clients.values(), self.cluster.webhook]
        change_time = log.get_time()
        while log.get_time() < change_time + QUIET_PERIOD_S:
            time.sleep(POLL_INTERVAL_S)
            change_time = max(change_time, *(source.change_time for source in sources))

    def record_phases(self):
        cluster, log = self.cluster, self.cluster.log
        log.append_event(
            "begin",
            seed=self.seed,
            facility=topology.FACILITY,
            members=topology.INITIAL_MEMBERS,
            copy_limit=topology.COPY_LIMIT,
            forwarders=topology.FORWARDERS,
            hubs=topology.HUBS,
            budget_bytes=topology.BUDGET_MEGABYTES * 1_000_000,
            duty_cycle=topology.DUTY_CYCLE,
            radio_worker=topology.RADIO_WORKER,
        )
        isolation = contextlib.ExitStack()
        links = [link for link in topology.DIRECTED_LINKS if topology.RADIO_WORKER in link]
        isolation.enter_context(cluster.network.impair_links("cut", links))
        cluster.create_program()
        probers = [start_task(0, cluster.prober.run_probes, name) for name in topology.MEMBERS]
        supervisors = [start_task(0, f.supervise_process) for f in cluster.forwarders.values()]
        end_time = log.get_time() + LOAD_DURATION_S
        devices = [start_task(0, self.run_device, name, end_time) for name in topology.DEVICES]
        injector, random = FaultInjector(cluster), Random(self.seed)
        editor = RosterEditor(injector)
        schedule = create_schedule(injector, editor, random)
        faults = [start_task(time_s, function, *values) for time_s, function, values in schedule]
        times_s = range(SNAPSHOT_INTERVAL_S, LOAD_DURATION_S, SNAPSHOT_INTERVAL_S)
        snapshots = [start_task(time_s, take_snapshot, cluster) for time_s in times_s]
        for task in faults + devices + snapshots:
            task.result()

        editor.merge_laptops()
        editor.choose_cut(topology.REVOKED_WORKER, random)
        cluster.network.close_dropped_connections()
        with isolation:
            self.probe_channel(devices[topology.DEVICES.index(topology.RADIO_WORKER)].result()[0])
        log.append_event("recovery")
        self.wait_for_quiescence()
        self.is_finished.set()
        for workload, poller in (device.result() for device in devices):
            poller.result()
            workload.client.wait_for_poll()
            workload.read_paths.clear()
            workload.read_attachments()
            workload.read_final_answers()
        cluster.prober.stop_probes()
        for forwarder in cluster.forwarders.values():
            forwarder.stop_process()
        for task in probers + supervisors:
            task.result()
        for snapshot in [task.result() for task in snapshots] + [take_snapshot(cluster)]:
            record_snapshot(cluster, *snapshot)
        record_images(cluster)
        log.append_event("finish")
