from tools.peak.vector_ids import VectorIdSample


class FakeConnection:
    def fetch_json(self, *_):
        versions = [("same", 1, "a"), ("changed", 2, "x"), ("updated", 9, "y")]
        return {
            "memories": [
                {"id": name, "origin": "r1-1", "sequence": sequence, "vector_id": vector_id}
                for name, sequence, vector_id in versions
            ]
        }


def test_only_another_vector_id_of_the_same_version_counts_as_changed():
    names = ["same", "changed", "updated", "deleted"]
    before = {("ada", name, f"r1-1:{index}"): "a" for index, name in enumerate(names, 1)}
    assert VectorIdSample(FakeConnection(), "key", before).compare_again() == (2, 1)
