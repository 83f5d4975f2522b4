"""Tries every rule by which two sides of a partition could switch to a new generation together.

The sides exchange rounds of messages until a partition loses all further ones. A side's *view* is
the number of messages that it has received, and a rule maps each side's views to the old or the new
generation. Clocks add nothing, because each rule is evaluated long after the partition has begun.
"""

import itertools

MAX_ROUND_COUNT = 9


def list_partitions(round_count: int) -> list[tuple[int, int]]:
    """A side sends its next message only after it has received the previous one of the other."""
    views = range(round_count + 1)
    return [(left, right) for left in views for right in views if abs(left - right) <= 1]


def count_rules(round_count: int, must_agree: bool) -> int:
    """Counts the rules that keep the old generation without messages, and switch after all."""
    partitions = list_partitions(round_count) if must_agree else []
    rules = [
        (False, *middle, True)
        for middle in itertools.product((False, True), repeat=round_count - 1)
    ]
    return sum(
        all(left_rule[left] == right_rule[right] for left, right in partitions)
        for left_rule, right_rule in itertools.product(rules, repeat=2)
    )


if __name__ == "__main__":
    for count in range(1, MAX_ROUND_COUNT + 1):
        print(
            f"{count} rounds: {count_rules(count, True)} of {count_rules(count, False)} rules agree"
        )
