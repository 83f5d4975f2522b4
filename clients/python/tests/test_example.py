import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from tools.harness.local_cluster import start_cluster


@contextlib.contextmanager
def start_conversation(cluster):
    """Yields a function that sends a message and returns the answering replica and the reply."""

    def send_message(message):
        print(message, file=process.stdin, flush=True)
        line = process.stdout.readline()
        match = re.match(r"\[(.+?)\] (.*)", line)
        assert match, line
        return match.groups()

    with subprocess.Popen(
        [sys.executable, "-m", "examples.assistant", "personal"],
        cwd=Path(__file__).parents[3],
        env=os.environ | {"RECALLSTORE_DIR": str(cluster.directory)},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdout.readline().startswith("Tell me")
        yield send_message


def test_assistant_remembers_across_conversations_while_its_replica_is_killed(tmp_path):
    with start_cluster(tmp_path / "cluster", replicas_per_region=3, dimension=384) as cluster:
        with start_conversation(cluster) as send_message:
            for statement in ("I am allergic to peanuts.", "I play the cello.", "I have a beagle."):
                assert send_message(statement)[1] == "I will remember that."

        with start_conversation(cluster) as send_message:
            first_replica, reply = send_message("Which food must I avoid?")
            assert "peanuts" in reply
            os.kill(cluster.process_ids[first_replica], signal.SIGKILL)
            assert "cello" in send_message("What is my musical instrument?")[1]
            assert send_message("I moved to Lisbon.")[1] == "I will remember that."
            replica, reply = send_message("Which city do I live in?")
            assert "Lisbon" in reply
            assert replica != first_replica
