"""A search does not treat embeddings with one hash as identical."""

import struct

from tools.regressions.support import ApiClient, run_cluster

DIMENSION = 384
# At these indexes, the words of XXH3's default secret zero the product with the next value.
SECRET_WORDS = {0: 0x396CFEB8, 16: 0x2C81017C}
BASE_WORD = 0x3F400000


def build_colliding_embedding(offset):
    """The hash depends only on the sum of the bits of values 1 and 17."""
    words = SECRET_WORDS | {1: BASE_WORD + offset, 17: BASE_WORD - offset}
    content = b"".join(struct.pack("<I", words.get(index, BASE_WORD)) for index in range(DIMENSION))
    return struct.unpack(f"<{DIMENSION}f", content)


async def test_search_returns_better_of_two_embeddings_with_one_hash(tmp_path):
    async with run_cluster(tmp_path, replicas_per_region=2, dimension=DIMENSION) as cluster:
        client, replica = ApiClient(cluster), cluster.replicas[0]
        operations = [
            {"op": "put", "id": id, "text": "tea", "embedding": build_colliding_embedding(offset)}
            for id, offset in (("a-worse", 0), ("b-better", 256))
        ]
        token = (await client.commit_batch(replica, operations))["token"]

        async def search_best_id(k):
            body = {"embedding": [float(index == 1) for index in range(DIMENSION)], "k": k}
            response = await client.send_until_ok(replica, "POST", "search", body, token=token)
            return response["results"][0]["id"]

        assert await search_best_id(k=2) == "b-better"
        best_id = await search_best_id(k=1)
        assert best_id == "b-better"
