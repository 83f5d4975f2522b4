//! The kinds of faults that a seed can draw.

macro_rules! define_faults {
    ($($name:ident),*; $($change:ident),*; $($disk:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug)]
        pub enum Fault { $($name,)* $($change,)* $($disk),* }

        impl Fault {
            pub const FAILURES: [Self; [$(Fault::$name),*].len()] = [$(Self::$name),*];
            pub const MEMBERSHIP: [Self; [$(Fault::$change),*].len()] = [$(Self::$change),*];
            pub const OLD_DISKS: [Self; [$(Fault::$disk),*].len()] = [$(Self::$disk),*];
        }
    };
}

define_faults!(
    Partition,
    RegionPartition,
    OneWayPartition,
    PartialPartition,
    FlappingPartition,
    ChannelStall,
    LinkReset,
    SlowLink,
    Crash,
    CrashAtDiskStep,
    CrashDuringRecovery,
    RegionPowerLoss,
    ClusterPowerLoss,
    Pause,
    WorkerStarvation,
    ClockJump,
    RegionRestartWithWrongClocks,
    SlowSync,
    FailedSync,
    FullDisk,
    LastingFullDisk,
    LogBitFlip,
    RowBitFlip,
    IndexBitFlip,
    ReadError,
    DeletedDirectory,
    RequestedRebuild,
    OldDisk,
    EmptyDisk;
    AddedMember,
    DrainedMember,
    DeadMember;
    ArchivedDisk,
    ArchivedDirectory,
    RollbackDuringResync,
);
