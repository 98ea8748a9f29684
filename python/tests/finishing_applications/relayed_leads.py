"""Agents whose relays get the lead of a closed loop, or input that the agents forward."""

import seqmail
from seqmail import Address, Batch, Context, Run, Timer

# isort: split
from finishing_options import OPTIONS, declare_finish

app = seqmail.App("finishing-leads")
STIMULUS_COUNT, FRAME_COUNT = 10, 20
LEAD = 5 if "batches" in OPTIONS else 2
CLIP_LENGTH = 10 if "clips" in OPTIONS else 2 if "pairs" in OPTIONS else 1
FIRST_STEP = 100 if "explicit" in OPTIONS else 0
RELAY_KEYS = range(16 if "many-relays" in OPTIONS else 1)
ROUTER_KEYS = range(2 if "routers" in OPTIONS else int("router" in OPTIONS))
AGENT_KEYS = range(8 if "many-agents" in OPTIONS else 1)


@app.actor(group=1)
class Sensor:
    def __init__(self, key: int) -> None:
        self.step = FIRST_STEP

    def handle(self, context: Context, sender: Address, frame_count: int | None) -> None:
        if frame_count is None:
            return context.set_timer(0, 3600)
        for _ in range(frame_count):
            context.send_empty_vote(Agent, AGENT_KEYS, step=self.step if FIRST_STEP else None)
            self.step += 1
            if "acknowledged" in OPTIONS and sender == Address(Router, 0):
                context.send(sender, "next")

    def handle_timer(self, context: Context, timer: Timer) -> None:
        pass


@app.actor(group=2)
class Relay(Sensor):
    def __init__(self, key: int) -> None:
        super().__init__(key)
        self.queued_count = 0

    def handle(self, context: Context, sender: Address, frame_count: int | None) -> None:
        if "batches" in OPTIONS:
            self.queued_count = (self.queued_count + 1) % LEAD
            frame_count = 0 if self.queued_count else LEAD
        super().handle(context, sender, frame_count)


@app.actor(group=3)
class Router:
    def __init__(self, key: int) -> None:
        self.count, self.queued_count = 0, 0

    def handle(self, context: Context, sender: Address, frame_count: int | str) -> None:
        if isinstance(frame_count, str):
            return self.send_next_frame(context)
        if frame_count and ("acknowledged" in OPTIONS or "self-message" in OPTIONS):
            self.queued_count += frame_count
            if "acknowledged" in OPTIONS:
                return self.send_next_frame(context)
            for _ in range(frame_count):
                context.send(Address(Router, 0), "next")
            return None
        self.count += 1
        if "latency" in OPTIONS or "clock" in OPTIONS:
            return context.set_timer(self.count, 0.01)
        for message in [1] * frame_count or [0]:
            context.send(Address(Relay, 0), message)

    def send_next_frame(self, context: Context) -> None:
        if self.queued_count:
            self.queued_count -= 1
            context.send(Address(Relay, 0), 1)

    def handle_timer(self, context: Context, timer: Timer) -> None:
        context.send(Address(Relay, 0), 1)
        if "clock" in OPTIONS:
            context.set_timer(0, 0.3)


@app.actor(group=4, voter_groups=[1, 2])
class Agent:
    def __init__(self, key: int) -> None:
        self.count, self.send_count = 0, 0

    def handle(self, context: Context, sender: Address, frame_count: int | None) -> None:
        if frame_count is not None:
            return self.send_frames(context, frame_count)
        context.skip_to_step(FIRST_STEP)
        context.set_voters({Sensor: [0], Relay: RELAY_KEYS})
        lead = LEAD * ("loop" in OPTIONS) - ("batches" in OPTIONS)
        for message in [0] * ("register" in OPTIONS) + [1] * lead:
            self.send_frames(context, message)

    def handle_step(self, context: Context, votes: Batch) -> None:
        self.count += 1
        if "remove-voters" in OPTIONS and self.count == STIMULUS_COUNT:
            context.set_voters({})
        if "clock" not in OPTIONS:
            self.send_frames(context, int("loop" in OPTIONS))

    def send_frames(self, context: Context, frame_count: int) -> None:
        self.send_count += 1
        if ROUTER_KEYS:
            return context.send(Address(Router, self.send_count % len(ROUTER_KEYS)), frame_count)
        for key in RELAY_KEYS:
            # A relay votes once for each round of all agents.
            context.send(Address(Relay, key), 0 if context.key else frame_count)


@app.on_start
def supply_input(run: Run) -> None:
    for key in AGENT_KEYS:
        run.send(Address(Agent, key), None)
    for _ in range(STIMULUS_COUNT):
        run.send(Address(Sensor, 0), 1)
    if "clock" in OPTIONS:
        run.send(Address(Relay, 0), None)
        run.send(Address(Router, 0), 1)
    elif "batches" in OPTIONS:
        # The last message of the lead has a turn of its own, which sends a whole batch.
        relay = Address(Relay, 0)
        run.wait_until(lambda: getattr(run.client.read(relay), "queued_count", 0) == LEAD - 1)
        run.send(Address(Agent, 0), 1)
    elif "loop" not in OPTIONS:
        for _ in range(FRAME_COUNT // CLIP_LENGTH):
            run.send(Address(Agent, 0), CLIP_LENGTH)


@declare_finish(app, Agent)
def is_finished(run: Run) -> bool:
    # The finish would hold the timers of the last answers.
    if "latency" in OPTIONS:
        return getattr(run.client.read(Address(Relay, 0)), "step", 0) == STIMULUS_COUNT + LEAD
    return getattr(run.client.read(Address(Agent, 0)), "count", 0) > 0


if __name__ == "__main__":
    app.main()
