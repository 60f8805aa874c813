from faultcheck.checker import gateways

from . import check_rule


@check_rule(gateways.find_exceeded_duty_cycles, (0, 0.09), (0, 0.11))
@check_rule(gateways.find_exceeded_duty_cycles, (36_000, 0.09), (36_000, 0.11))
def transmit_frames(sample, values):
    """A station that was idle for hours has gained no airtime in the next one."""
    idle_s, airtime_s = values
    sample.time += idle_s
    for _ in range(4000 if idle_s else 200):
        sample.add_event("frame", node="a", airtime_s=airtime_s)


@check_rule(
    gateways.find_idle_gateways,
    "probe send show visit",
    "send probe show visit",
    "probe send visit show",
    "probe send export show visit",
)
def cross_channel(sample, steps):
    visit = {"node": "a"}
    actions = {
        "show": lambda: sample.show_note("b", "1"),
        "send": lambda: sample.send_note("1"),
        "probe": lambda: visit.update(start=sample.time + 0.75),
        "visit": lambda: sample.add_event("visit", **visit),
        "export": lambda: sample.add_call("export", "a", 200, id="1"),
    }
    for step in steps.split():
        actions[step]()
