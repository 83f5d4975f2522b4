# The first release checks of 0.5.0

They ran on `80e76c8a` and shortly after, without LTO, on one machine with a load average of 110 to 220.
