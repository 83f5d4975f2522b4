"""Adds and removes members while other faults occur.

Of each pair, the lower name dials, and it dials an added member at the one address in the log. So
that each link has its own proxy, every addition has the lowest name so far, and at most two added
members exist at a time: a replacement removes the previous addition, if there is one.
"""

import asyncio
import itertools
import shutil
import time

from tools.blackbox.checks.members import requires_force
from tools.blackbox.driver.faults import FaultInjector, partition_links
from tools.blackbox.driver.session import Session
from tools.harness.certificates import issue_certificate
from tools.harness.cluster import SPARE_ENDPOINTS, configure_replica
from tools.harness.network import LOOPBACK
from tools.harness.ports import find_free_ports
from tools.harness.recording import Json
from tools.harness.replica import Replica

MEMBERS_PATH = "/v1/cluster/members"
# A drain waits for up to 5 s.
CHANGE_TIMEOUT_S = 15


class Membership:
    def __init__(self, injector: FaultInjector) -> None:
        self._injector = injector
        self._cluster = injector.cluster
        self._names = (f"added-{index}" for index in itertools.count(999, -1))
        self._endpoints = SPARE_ENDPOINTS
        """The network's names for the next addition, and for the one after it."""
        self._added: Replica | None = None
        self._names_requiring_force: set[str] = set()
        """Dead members whose report of an earlier removal the coordinator lacks."""

    async def drain_member(self) -> bool:
        injector, cluster = self._injector, self._cluster
        old = self._added or injector.target
        await self._add_member(old)
        coordinator = injector.rng.choice([each for each in cluster.replicas if each is not old])
        if injector.rng.random() < 0.5:
            await self._try_unsafe_drain(coordinator, old)
        drain = self.repeat_change(coordinator, "drain", {"name": old.name})
        await injector.run_disrupted(drain, coordinator, old)
        cluster.replicas.remove(old)
        await cluster.wait_until_replicated()
        await self._probe_removed_replica(old)
        await self._finish_removal(old)
        return True

    async def replace_member(self) -> bool:
        """Only one replica is dead, so neither mode may lose an acknowledged write."""
        injector, cluster = self._injector, self._cluster
        old = self._added or injector.target
        await old.kill()
        cluster.replicas.remove(old)
        await self._add_member(old)
        coordinator = injector.rng.choice(cluster.replicas)
        mode = injector.rng.choice(["unreachable", "force"])
        removal = self.repeat_change(coordinator, mode, {"name": old.name})
        await injector.run_disrupted(removal, coordinator)
        await self._finish_removal(old)
        return True

    async def _add_member(self, template: Replica) -> None:
        injector, cluster = self._injector, self._cluster
        cluster.has_unlisted_entries = True
        new, member = await self._create_replica(template)
        coordinator = injector.rng.choice(cluster.replicas)
        await injector.run_disrupted(self.repeat_change(coordinator, "add", member), coordinator)
        # The other replicas keep an old list, as the documentation allows.
        for replica in [new, *injector.rng.sample(cluster.replicas, len(cluster.replicas) // 2)]:
            with replica.edit_config() as config:
                config["members"].append(member)
            configure_replica(replica, cluster.network, cluster.options.tuning)
        await cluster.start_added_replica(new, member["url"])
        cluster.set_link_delays()
        cluster.publish_urls()
        self._added = new
        await injector.run_disrupted(cluster.wait_until_ready(new), new)
        await self.record_members()

    async def _create_replica(self, template: Replica) -> tuple[Replica, Json]:
        cluster, name = self._cluster, next(self._names)
        endpoint, next_endpoint = self._endpoints
        cluster.network.rename_endpoint(endpoint, name)
        self._endpoints = next_endpoint, name
        (directory := template.directory.with_name(name)).mkdir()
        for file_name in ("replica.toml", "ca.crt", "token.key"):
            shutil.copy(template.directory / file_name, directory)
        replica = Replica(cluster.binary, directory, template.region, cluster.recorder)
        await issue_certificate(replica)
        with replica.edit_config() as config:
            listen_address = f"{LOOPBACK}:{cluster.network.peer_ports[name]}"
            config.update(name=name, peer_listen_address=listen_address)
        await asyncio.to_thread(cluster.prepare_replica, replica)
        return replica, {
            "name": name,
            "region": replica.region,
            "url": f"http://{LOOPBACK}:{find_free_ports(1)}",
            "peer_address": f"{LOOPBACK}:{cluster.network.proxy_ports[next_endpoint, name]}",
        }

    async def _try_unsafe_drain(self, coordinator: Replica, old: Replica) -> None:
        cluster, side = self._cluster, [coordinator, old]
        with partition_links(cluster, cluster.get_boundary_links(side), is_reset=True):
            for inside, outside in itertools.product(side, set(cluster.replicas) - set(side)):
                await cluster.wait_until_unreachable(inside, outside)
            await self.send_change(coordinator, "drain", {"name": old.name}, is_unsafe=True)

    async def _probe_removed_replica(self, old: Replica) -> None:
        """The clients also keep sending requests to `old`."""
        cluster = self._cluster
        await cluster.wait_for_status(old, "removal", lambda status: status["state"] != "ready")
        cluster.recorder.record_control("member_excluded", replica=old.name)
        session = Session(f"removed.{old.name}", cluster.transport, cluster.recorder)
        for should_restart in (False, True):
            if should_restart:
                await old.kill()
                if self._injector.rng.random() < 0.5:
                    await old.delete_data()
                old.start()
                await cluster.wait_for_status(old, "status", bool)
            await self._injector.sleep_interval(0.5)
            await session.send_read("list", old.name, ["removed-probe"], {"limit": 1})

    async def _finish_removal(self, old: Replica) -> None:
        cluster = self._cluster
        await old.kill()
        await old.delete_data()
        cluster.recorder.record_control("member_removed", replica=old.name)
        cluster.publish_urls()
        for replica in cluster.replicas:
            with replica.edit_config() as config:
                config["members"] = [each for each in config["members"] if each["name"] != old.name]
        await self.record_members()

    async def record_members(self) -> None:
        cluster = self._cluster
        await cluster.wait_until_replicated()
        for replica in cluster.replicas:
            response = await cluster.send_until_accepted(replica, "GET", MEMBERS_PATH)
            members = {each["name"]: each["region"] for each in response["members"]}
            cluster.recorder.record_control(
                "members", replica=replica.name, members=members, removed=response["removed"]
            )

    async def repeat_change(self, coordinator: Replica, kind: str, member: Json) -> None:
        await self._cluster.wait_until(
            f"{kind} of {member['name']} on {coordinator.name}",
            lambda: self.send_change(coordinator, kind, member),
        )

    async def send_change(
        self, coordinator: Replica, kind: str, member: Json, is_unsafe: bool = False
    ) -> bool:
        """`kind` is "add" or a mode of removal. Returns whether the change was acknowledged."""
        path, body = MEMBERS_PATH, member
        if kind == "unreachable" and member["name"] in self._names_requiring_force:
            kind = "force"
        if kind != "add":
            path, body = f"{path}/{member['name']}/remove", {"name": member["name"], "mode": kind}
        event = member | {"kind": kind, "replica": coordinator.name, "start": time.monotonic()}
        status, response = await self._cluster.transport.send_request(
            coordinator.name, "POST", path, body, timeout_s=CHANGE_TIMEOUT_S
        )
        self._cluster.recorder.record_control(
            "member_change", **event, is_unsafe=is_unsafe, status=status, response=response
        )
        if requires_force(status, response):
            self._names_requiring_force.add(member["name"])
        return status == 200
