"""Registers scenarios, each of which builds a correct record and doctored ones."""

SCENARIOS = []


def check_rule(rule, correct, *doctored):
    """`rule` must accept `scenario(sample, correct)`, and reject it with each of `doctored`."""

    def register_scenario(scenario):
        SCENARIOS.append((rule, scenario, correct, doctored))
        return scenario

    return register_scenario
