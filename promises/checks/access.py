"""Tokens, roles and the audit record."""

from collections import Counter

from .evidence import unless


def new_tokens_work_everywhere(evidence):
    return evidence.probes("new_tokens")


def roles_limit_tokens(evidence):
    return evidence.probes("roles")


def revoked_tokens_stay_revoked(evidence):
    return evidence.probes("revoked_tokens")


def each_change_is_audited_once(evidence):
    """However often a CREATE or a DROP was sent. The entries' numbers have no gaps."""
    made = Counter(life.name for life in evidence.events["life"] + evidence.events["drop"])
    replaced = {replacement.name for replacement in evidence.events["replacement"]}
    for read in evidence.events["audit"]:
        numbers = [entry["number"] for entry in read.entries]
        gapless = all(number == numbers[0] + index for index, number in enumerate(numbers))
        yield unless(gapless, lambda: f"{read.node} gave the numbers {numbers}")
        audited = Counter(subject for entry in read.entries for subject in entry["subjects"])
        for name in made.keys() - replaced:
            yield unless(audited[name] == made[name], lambda: f"{name} has {audited[name]} entries for {made[name]}")


CHECKS = [new_tokens_work_everywhere, roles_limit_tokens, revoked_tokens_stay_revoked, each_change_is_audited_once]
