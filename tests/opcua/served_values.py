"""Tests of the server's parts, with no plant. They run in the server's Python, which has asyncua."""
import asyncio
import time
import unittest
from datetime import UTC, datetime
from types import SimpleNamespace
from typing import Any
from unittest import mock

from asyncua import ua

from punctual import Reading
from punctual.opcua import feed
from punctual.opcua.monitoring import is_news
from punctual.opcua.subscription import Subscription
from punctual.opcua.tags import OVERFLOW, data_value


def shown(kind: str, value: float, code: int = 0) -> Any:
    variable: Any = SimpleNamespace(name="value", type=kind)
    return data_value(variable, {"value": value}, code, None)


class Values(unittest.IsolatedAsyncioTestCase):
    def test_the_overflow_bit_is_news_though_the_value_is_back_where_it_was(self) -> None:
        self.assertTrue(is_news(shown("int16", 0), shown("int16", 0, OVERFLOW), None))
        self.assertFalse(is_news(shown("int16", 0, OVERFLOW), shown("int16", 0), None))

    def test_a_value_of_an_earlier_type_is_given_as_it_was_stored(self) -> None:
        for kind, value, variant in (("float", 0.1, "Float"), ("int16", -3, "Int16"), ("bool", True, "Boolean"),
                                     ("int16", 3.5, "Double"), ("bool", 1200, "Double"), ("int16", 70_000, "Double"),
                                     ("float", 1234567.89, "Double"), ("int16", True, "Boolean")):
            given = shown(kind, value).Value
            self.assertEqual((given.Value, given.VariantType.name), (value, variant))

    async def test_a_gap_is_flagged_if_the_server_has_missed_readings_and_not_if_the_radio_has(self) -> None:
        plant: Any = SimpleNamespace(late_readings=0)
        nodes = mock.AsyncMock(tags={"PT": mock.Mock(flow=SimpleNamespace(name="PT"), ends_of=lambda _: (0, 0))})
        served = feed.Feed(plant, nodes)

        async def flags(*serials: int) -> list[bool]:
            nodes.publish.reset_mock()
            await served._serve([mock.Mock(Reading, flow="PT", serial=serial, age=0, time=datetime.now(UTC))
                                 for serial in serials], False)
            return [call.args[1] for call in nodes.publish.call_args_list]

        self.assertEqual(await flags(1, 2, 4), [False] * 3)
        plant.late_readings += 1
        self.assertEqual(await flags(5), [False])
        self.assertEqual(await flags(7, 8, 10), [True, False, False])

    async def test_a_subscription_outlives_a_pause_of_the_server(self) -> None:
        now = time.monotonic()
        terms = ua.CreateSubscriptionResult(1, 20, RevisedLifetimeCount=60, RevisedMaxKeepAliveCount=1)
        delete = mock.Mock()
        subscription = Subscription(terms, mock.Mock(), mock.AsyncMock(), ua.NodeId(), lambda _: None, delete)

        async def let_pass(seconds: float) -> None:
            nonlocal now
            now += seconds
            for _ in range(200):
                await asyncio.sleep(0)

        with mock.patch("time.monotonic", lambda: now):
            await subscription.start()
            await let_pass(0)
            await let_pass(3)
            delete.assert_not_called()
            # A caller that asks for nothing still loses it.
            for _ in range(70):
                await let_pass(0.03)
            delete.assert_called_once()


unittest.main()
