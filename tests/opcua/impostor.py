"""A caller without a key, which tries what no stock client would. It runs in the server's Python, on asyncua.

Usage: impostor.py URL CERTIFICATE KEY, which are a writer's. It prints the status code of each try, as JSON.
"""
import asyncio
import json
import sys
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any

from asyncua import Client, ua
from asyncua.crypto.security_policies import SecurityPolicyBasic256Sha256


async def code_of(request: Awaitable[Any]) -> str:
    try:
        [result] = await request
    except ua.UaStatusCodeError as error:
        return str(ua.StatusCode(error.code).name)
    return str(getattr(result, "StatusCode", result).name)


async def write(client: Client) -> str:
    move = ua.WriteValue(ua.NodeId("PV-1.OUT", 2), ua.AttributeIds.Value, Value=ua.DataValue(77.0))
    return await code_of(client.uaclient.write(ua.WriteParameters([move])))


async def open_channel(url: str, certificate: bytes | None) -> Client:
    """A channel without security, whose header names this certificate."""
    client = Client(url, timeout=30)
    await client.connect_socket()
    await client.send_hello()
    policy = client.uaclient.security_policy
    # asyncua leaves the certificate out in the mode None.
    policy.host_certificate, policy.Mode = certificate, ua.MessageSecurityMode.Invalid
    parameters = ua.OpenSecureChannelParameters(SecurityMode=ua.MessageSecurityMode.None_, RequestedLifetime=600_000)
    await client.uaclient.open_secure_channel(parameters)
    policy.host_certificate, policy.Mode = None, ua.MessageSecurityMode.None_
    return client


async def main(url: str, certificate: str, key: str) -> None:
    writer = Client(url, timeout=30)
    await writer.set_security(SecurityPolicyBasic256Sha256, certificate, key)
    async with writer:
        number = (await writer.create_subscription(100, None)).subscription_id
        namer = await open_channel(url, writer.security_policy.host_certificate)
        await namer.create_session()
        await namer.activate_session()
        thief = await open_channel(url, None)
        thief.uaclient.protocol.authentication_token = writer.uaclient.protocol.authentication_token
        with suppress(ua.UaStatusCodeError):
            await thief.uaclient.activate_session(ua.ActivateSessionParameters())
        print(json.dumps({
            "write by a certificate": await write(namer),
            "write by a token": await write(thief),
            "transfer": await code_of(namer.uaclient.transfer_subscriptions(
                ua.TransferSubscriptionsParameters([number], True))),
            "republish": await code_of(namer.uaclient.session.republish(number, 1)),
            "delete": await code_of(namer.uaclient.delete_subscriptions([number])),
        }))


asyncio.run(main(*sys.argv[1:]))
