"""Sessions and followers that also use the nodes which a reshard adds, and later removes."""

import asyncio

from connection import call_once
from recorder import Node, Route
from resp import ErrorReply
from workload import Workload, repeat_action


class RoamingLoad(Workload):
    async def run_clients(self) -> None:
        await asyncio.gather(
            repeat_action(self._signals, 0.3, self._discover_nodes),
            self._run_open_loop(60, lambda: self._start_task(self._follow_hot_key())),
            self._run_open_loop(4, lambda: self._start_task(self._run_pipelines())),
            self._run_open_loop(1, lambda: self._start_task(self._scan_keys())),
            *(self._run_token_session(f"token.roaming{index}") for index in range(16)),
        )
        await self.recorder.finish_requests(timeout_s=5)
        await asyncio.gather(*self._tasks)

    def _choose_route(self) -> Route:
        return self._choose_direct_route()

    async def _follow_hot_key(self) -> None:
        await self._follow_write(self._build_write(self._choose_keys(1)[0]))

    async def _discover_nodes(self) -> None:
        """Replaces the added nodes of one region by those that an original node lists."""
        originals = self.recorder.nodes
        informant = self._random.choice(originals)
        region = informant.region
        reply = await call_once(Route(region, informant).get_endpoint(), ["TOPOLOGY"], 0.3)
        if isinstance(reply, ErrorReply):
            return
        self._nodes = [n for n in self._nodes if n in originals or n.region != region] + [
            Node(node_id.decode(), region, shard, [], {region: f"{host.decode()}:{int(port)}"})
            for shard, (_, voters) in enumerate(reply[4])
            for node_id, node_region, host, port in voters
            if node_region.decode() == region and all(node.shard != shard for node in originals)
        ]
