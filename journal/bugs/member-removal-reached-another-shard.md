# `cluster remove` through a load balancer reached another shard

**Symptom.** `test_the_membership_changes_through_the_shipped_nginx_file` sometimes got "there is no member r1-6".

**Wrong guess.** The addition seemed not to have reached the member that answered. The test was made to wait until every member of the shard listed r1-6, and then failed 16 of 24 runs.

**Cause.** The command selected a shard only if its URLs were members in `--dir`. A balancer's URL is none, so it ignored `--shard` and sent the removal to whichever replica the balancer chose.
The test had passed when nginx's rotation happened to choose the right shard. For the same reason, the command left the files under `--dir` unchanged.

**Fix.** With `--shard` or a balancer, the command takes the shard's members from the live map, and without `--shard` it asks each shard for the name. It updates `--dir` if that has those members.
The test now repeats the removal eight times, so it does not depend on the rotation.
