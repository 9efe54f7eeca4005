import asyncio

from winnow.farm.coordinator.finding_queue import AT_ONCE, MOST_OF_A_MACHINE, FindingQueue
from winnow.farm.messages import Found


def test_a_machine_with_many_offers_keeps_another_waiting_only_for_a_few() -> None:
    queue, taken = FindingQueue(), list[Found]()
    many = [Found("a.agent.1", "night", f"{number:064x}") for number in range(500)]
    other = Found("b.agent.1", "night", "f" * 64)

    async def take(found: Found) -> None:
        async with queue.turn_of(found):
            taken.append(found)
            await asyncio.sleep(0)

    async def story() -> None:
        admitted = [*filter(queue.admit, [*many, other, other])]
        await asyncio.gather(*map(take, admitted))

    asyncio.run(story())
    assert len(taken) == MOST_OF_A_MACHINE + 1 and taken.index(other) == AT_ONCE
    assert queue.admit(many[-1])
