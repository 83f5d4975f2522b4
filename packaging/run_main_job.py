"""Checks an installation: starts the smallest cluster in the working directory and uses it."""

import subprocess
import sys

import recallstore


def run_main_job(client: recallstore.Client) -> None:
    def search_texts() -> list[str]:
        return [memory.text for memory in client.search_memories("a", embedding=[1, 0, 0]).results]

    receipt = client.add_memory("a", "window seat", embedding=[1, 1, 0])
    client.add_memory("a", "green tea", embedding=[0, 0, 1])
    assert search_texts() == ["window seat", "green tea"]
    client.update_memory("a", receipt.id, text="aisle seat", embedding=[-1, 1, 0])
    assert search_texts() == ["green tea", "aisle seat"]
    client.delete_memory("a", receipt.id)
    assert search_texts() == ["green tea"]


def main() -> None:
    command = [sys.argv[1], "cluster", "up", "--regions=1", "--dimension=3", "--base-port=7390"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert any("The cluster is ready" in line for line in cluster.stdout or ())
            with recallstore.Client() as client:
                run_main_job(client)
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()
