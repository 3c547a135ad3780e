#!/usr/bin/env python3
"""Writes a trace with a non-standard mix of operations to standard output, and
its expected final_digest to standard error. It shares no code with tessera."""

import argparse
import dataclasses
import hashlib
import json
import random
import sys

# The relative frequency of each Generator method.
MIXES = {
    "baskets": {"move_basket": 1, "move_single": 20},
    "merges": {"merge_receipts": 3, "split_receipt": 3, "move_single": 4},
    "reads": {"read_live": 30, "read_retired": 3, "read_hot": 0.05, "move_single": 3, "merge_receipts": 0.2, "split_receipt": 0.2},
    "long-lived": {"move_hot": 1, "read_hot": 0.3, "move_single": 5},
    "all": {
        "move_single": 50, "move_hot": 2, "move_basket": 0.3, "merge_receipts": 2, "split_receipt": 2, "read_live": 20,
        "read_retired": 2, "read_hot": 1, "issue_single": 3, "redeem_receipt": 2,
    },
}
OWNER_COUNT = 2000
HOT_COUNT = 100
BASKET_COUNT = 200


@dataclasses.dataclass
class Receipt:
    owner: int
    ledger: int
    grams_by_issuer: dict


class Generator:
    def __init__(self, ledger_count, seed):
        self.random = random.Random(seed)
        self.ledger_count = ledger_count
        self.time_us = None
        self.next_number = 0
        self.live = {}
        self.singles, self.hot, self.baskets, self.retired = [], [], [], []

    def write_line(self, op, **fields):
        timing = {} if self.time_us is None else {"at_us": self.time_us}
        print(json.dumps({**timing, "op": op, **fields}))

    def draw_ledger(self):
        return self.random.randrange(self.ledger_count)

    def draw_owner(self):
        return self.random.randrange(OWNER_COUNT)

    def add_receipt(self, receipt):
        self.next_number += 1
        self.live[self.next_number] = receipt
        return self.next_number

    def retire_receipt(self, number):
        self.retired.append(number)
        return self.live.pop(number)

    def pop_single(self):
        index = self.random.randrange(len(self.singles))
        self.singles[index], self.singles[-1] = self.singles[-1], self.singles[index]
        return self.singles.pop()

    def issue_receipt(self):
        owner, ledger, grams = self.draw_owner(), self.draw_ledger(), self.random.randint(1, 25_000_000)
        number = self.add_receipt(Receipt(owner, ledger, {ledger: grams}))
        self.write_line("issue", receipt=number, ledger=ledger, owner=owner, commodity="copper", grade="A", quantity_g=grams)
        return number

    def transfer_receipts(self, numbers, ledger, owner):
        for number in numbers:
            self.live[number].owner, self.live[number].ledger = owner, ledger
        self.write_line("transfer", receipts=numbers, to_ledger=ledger, to_owner=owner)

    def issue_single(self):
        self.singles.append(self.issue_receipt())

    def issue_basket(self):
        ledger, owner = self.draw_ledger(), self.draw_owner()
        self.baskets.append([self.issue_receipt() for _ in range(self.random.choice([2, 10, 50, 200, 500]))])
        for number in self.baskets[-1]:
            self.transfer_receipts([number], ledger, owner)

    def move_single(self):
        self.transfer_receipts([self.random.choice(self.singles)], self.draw_ledger(), self.draw_owner())

    def move_hot(self):
        self.transfer_receipts([self.random.choice(self.hot)], self.draw_ledger(), self.draw_owner())

    def move_basket(self):
        self.transfer_receipts(self.random.choice(self.baskets), self.draw_ledger(), self.draw_owner())

    def read_live(self):
        self.write_line("read", receipt=self.random.choice(self.singles))

    def read_hot(self):
        self.write_line("read", receipt=self.random.choice(self.hot))

    def read_retired(self):
        if self.retired:
            self.write_line("read", receipt=self.random.choice(self.retired[-500:]))

    def merge_receipts(self):
        if len(self.singles) < 32:
            return
        inputs = [self.pop_single() for _ in range(self.random.randint(2, 16))]
        merged = Receipt(self.live[inputs[0]].owner, self.draw_ledger(), {})
        for number in inputs:
            if self.live[number].owner != merged.owner:
                self.transfer_receipts([number], self.draw_ledger(), merged.owner)
            for issuer, grams in self.retire_receipt(number).grams_by_issuer.items():
                merged.grams_by_issuer[issuer] = merged.grams_by_issuer.get(issuer, 0) + grams
        self.singles.append(self.add_receipt(merged))
        self.write_line("merge", receipts=inputs, to_ledger=merged.ledger, output=self.singles[-1])

    def split_receipt(self):
        number = self.pop_single()
        source = self.retire_receipt(number)
        remaining, outputs = source.grams_by_issuer, []
        total = sum(remaining.values())
        bounds = sorted({0, total, *(self.random.randint(0, total) for _ in range(self.random.randint(1, 15)))})
        for lower, upper in zip(bounds, bounds[1:]):
            shares = {}
            for issuer in sorted(remaining):
                if grams := min(remaining[issuer], upper - lower - sum(shares.values())):
                    shares[issuer] = grams
                    remaining[issuer] -= grams
            self.singles.append(self.add_receipt(Receipt(source.owner, source.ledger, shares)))
            outputs.append({"receipt": self.singles[-1], "quantity_g": upper - lower})
        self.write_line("split", receipt=number, outputs=outputs)

    def redeem_receipt(self):
        number = self.pop_single()
        issuer, *other_issuers = self.live[number].grams_by_issuer
        if other_issuers:
            self.singles.append(number)
            return
        self.transfer_receipts([number], issuer, self.draw_owner())
        self.retire_receipt(number)
        self.write_line("redeem", receipt=number)

    def compute_digest(self):
        lines = (f"{number},{receipt.owner},{receipt.ledger}\n" for number, receipt in sorted(self.live.items()))
        return hashlib.sha256("".join(lines).encode()).hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mix", choices=MIXES)
    parser.add_argument("--ledgers", type=int, default=4)
    parser.add_argument("--receipts", type=int, default=20_000, help="receipts besides the hot ones and the baskets")
    parser.add_argument("--rate", type=int, default=500, help="steps per second; a merge step also transfers its inputs to one owner")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--burst-us", type=int, default=1, help="round each time down to a multiple of this")
    parser.add_argument("--hops", type=int, default=0, help="mean transfers of each hot receipt during the set-up")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()

    generator, mix = Generator(arguments.ledgers, arguments.seed), MIXES[arguments.mix]
    for _ in range(arguments.receipts):
        generator.issue_single()
    generator.hot = [generator.issue_receipt() for _ in range(HOT_COUNT)]
    for _ in range(BASKET_COUNT if "move_basket" in mix else 0):
        generator.issue_basket()
    for _ in range(arguments.hops * HOT_COUNT):
        generator.move_hot()
    for index, method in enumerate(generator.random.choices(list(mix), list(mix.values()), k=arguments.rate * arguments.seconds)):
        generator.time_us = index * 1_000_000 // arguments.rate // arguments.burst_us * arguments.burst_us
        getattr(generator, method)()
    print(generator.compute_digest(), file=sys.stderr)


if __name__ == "__main__":
    main()
