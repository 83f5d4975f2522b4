"""The names of the operations, and the clusters on which each can run."""

import functools

from tools.blackbox.driver.faults import FaultInjector
from tools.blackbox.operations import disks, maintenance, overload, regions
from tools.blackbox.operations.backups import Backups
from tools.blackbox.operations.membership import Membership
from tools.blackbox.operations.rotation import replace_authority

# While these run, another region must be able to become ready by itself.
MULTI_REGION_OPERATIONS = ("drain_member", "replace_member", "isolate_region", "interrupt_refill")


def add_operations(injector: FaultInjector) -> None:
    membership, backups = Membership(injector), Backups(injector)
    methods = [
        membership.drain_member,
        membership.replace_member,
        backups.restore_cluster,
        backups.restore_after_compaction,
        backups.restore_replica,
    ]
    functions = [
        maintenance.erase_content,
        maintenance.audit_cluster,
        maintenance.restart_in_turn,
        replace_authority,
        overload.fill_queue,
        overload.starve_compaction,
        disks.fill_disk,
        disks.corrupt_all_copies,
        regions.isolate_region,
        regions.interrupt_refill,
    ]
    injector.add_operations({each.__name__: each for each in methods})
    injector.add_operations(
        {each.__name__: functools.partial(each, injector) for each in functions}
    )
    options = injector.cluster.options
    if not options.loop_disk_bytes:
        injector.skip_reasons |= dict.fromkeys(("fill_queue", "fill_disk"), "needs loop mounts")
    if min(options.region_count, options.replicas_per_region) < 2:
        injector.skip_reasons |= dict.fromkeys(MULTI_REGION_OPERATIONS, "needs 2 x 2 replicas")
    if options.replicas_per_region < 2:
        injector.skip_reasons["restore_replica"] = "needs 2 replicas per region"
