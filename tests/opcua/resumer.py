"""A caller that resumes its session while the server still has its former connection. It runs in the server's Python.

Usage: resumer.py URL. It prints the status of a read once that connection has ended, and of one once the session has.
"""
import asyncio
import sys

from asyncua import Client, ua


async def open_channel(url: str) -> Client:
    client = Client(url, timeout=30)
    await client.connect_socket()
    await client.send_hello()
    await client.open_secure_channel()
    return client


async def status_of(client: Client, request: ua.ReadRequest | ua.CloseSessionRequest) -> str:
    try:
        await client.uaclient.protocol.send_request(request)
    except ua.UaStatusCodeError as error:
        return str(ua.StatusCode(error.code).name)
    return "Good"


async def main(url: str) -> None:
    former, client = await open_channel(url), await open_channel(url)
    await former.uaclient.create_session(ua.CreateSessionParameters(RequestedSessionTimeout=600_000))
    await former.uaclient.activate_session(ua.ActivateSessionParameters())
    link = former.uaclient.protocol
    client.uaclient.protocol.authentication_token = link.authentication_token
    await client.uaclient.protocol.send_request(ua.ActivateSessionRequest())
    async with asyncio.timeout(30):
        while link.transport and not link.transport.is_closing():
            await asyncio.sleep(0.01)
    await status_of(client, ua.ReadRequest())
    print(await status_of(client, ua.ReadRequest()))
    await status_of(client, ua.CloseSessionRequest())
    print(await status_of(client, ua.ReadRequest()))


asyncio.run(main(sys.argv[1]))
