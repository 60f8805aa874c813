import importlib
import pkgutil
import unittest

from faultcheck.checker import RULES
from faultcheck.checker.record import Record

from . import scenarios
from .sample import Sample

for module in pkgutil.iter_modules(scenarios.__path__, f"{scenarios.__name__}."):
    importlib.import_module(module.name)


def list_violations(rule, scenario, value):
    sample = Sample()
    scenario(sample, value)
    return list(rule(Record(sample.events)))


class RulesTest(unittest.TestCase):
    def test_every_rule_has_a_doctored_record(self):
        self.assertEqual({rule for rule, _, _, values in scenarios.SCENARIOS if values}, set(RULES))

    def test_accepts_correct_records(self):
        for rule, scenario, value, _ in scenarios.SCENARIOS:
            with self.subTest(rule=rule.__name__, scenario=scenario.__name__, value=value):
                self.assertEqual(list_violations(rule, scenario, value), [])

    def test_rejects_doctored_records(self):
        for rule, scenario, _, values in scenarios.SCENARIOS:
            for value in values:
                with self.subTest(rule=rule.__name__, scenario=scenario.__name__, value=value):
                    self.assertTrue(list_violations(rule, scenario, value))
