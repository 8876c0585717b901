"""When a subscription publishes."""
import asyncio
import time

from asyncua.server.internal_subscription import InternalSubscription


class Subscription(InternalSubscription):
    async def _subscription_loop(self) -> None:
        """Skips the intervals that the server has missed. asyncua makes up for them at once, which uses up the
        subscription's lifetime before its caller can answer."""
        interval = self.data.RevisedPublishingInterval / 1000
        due = time.monotonic()
        try:
            while not self._closing:
                await self.publish_results()
                now = time.monotonic()
                due = due + interval if due + interval > now else now + interval
                await asyncio.sleep(due - now)
        except Exception:
            self.logger.exception("a subscription has failed")
            raise
