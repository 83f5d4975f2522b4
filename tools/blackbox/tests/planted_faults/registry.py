"""Pairs each planted fault with the checkers that must report it."""

PLANTED_FAULTS = []


def detected_by(*checkers):
    def register_fault(plant_fault):
        PLANTED_FAULTS.extend((plant_fault, checker) for checker in checkers)
        return plant_fault

    return register_fault
