"""Runs Schemathesis, with its default checks and phases, against a replica."""

import asyncio
import json
import os
import re
import socket
import sys
from pathlib import Path

import jsonschema
import pytest

from tools.harness.cluster import ClusterOptions, start_cluster

pytestmark = pytest.mark.asyncio(loop_scope="module")
MEMBERS = "/v1/cluster/members"
REMOVAL = MEMBERS + "/{name}/remove"
SPLIT = "/v1/shards/{shard_id}/split"
MEMORY = "/v1/assistants/{assistant}/memories/{id}"


async def fetch_document(cluster):
    status, document = await cluster.transport.send_request("r1-1", "GET", "/openapi.json")
    assert status == 200
    return document


async def add_backup_example(cluster, document):
    """Schemathesis does not find the pages of the backups that it opens."""
    path = "/v1/assistants/a/memories"
    status, response = await cluster.transport.send_request("r1-1", "POST", path, {"text": ""})
    assert status == 200, response
    _, backup = await cluster.transport.send_request("r1-1", "POST", "/v1/backups")
    operation = document["paths"]["/v1/backups/{backup_id}/pages/{page_index}"]["get"]
    for parameter, example in zip(operation["parameters"], [backup["id"], 0], strict=True):
        parameter["example"] = example


def remove_segment_parameters(document):
    """Removes the query parameters that are valid only with the path segment `-`.

    With a generated segment, their refusal would hide every other check of a request.
    """
    for template, operations in document["paths"].items():
        for operation in operations.values():
            operation["parameters"] = [
                parameter
                for parameter in operation["parameters"]
                if parameter["in"] != "query" or f"{{{parameter['name']}}}" not in template
            ]


async def run_schemathesis(cluster, directory, document, *options):
    endpoints = cluster.transport.endpoints
    (directory / "openapi.json").write_text(json.dumps(document))
    process = await asyncio.create_subprocess_exec(
        Path(sys.executable).with_name("schemathesis"),
        "run",
        "openapi.json",
        f"--url={endpoints.urls['r1-1']}",
        f"--header=Authorization: Bearer {endpoints.api_key}",
        f"--seed={os.environ.get('CONFORMANCE_SEED', 1)}",
        f"--max-examples={os.environ.get('CONFORMANCE_EXAMPLE_COUNT', 10)}",
        "--request-timeout=120",
        # These concern the efficiency of the data generator, not the replica.
        "--suppress-health-check=too_slow,filter_too_much",
        *options,
        cwd=directory,
        env={
            "SCHEMATHESIS_HOOKS": str(Path(__file__).with_name("hooks.py")),
            "RECALLSTORE_API_KEY": endpoints.api_key,
            "PYTHONHASHSEED": "0",
        },
        stdout=asyncio.subprocess.PIPE,
    )
    output = (await process.communicate())[0].decode()
    print(output)
    return process.returncode, output


async def test_replica_conforms_to_its_document(cluster, tmp_path):
    document = await fetch_document(cluster)
    # A replica would dial generated addresses, and generated names could remove its peers.
    del document["paths"][MEMBERS], document["paths"][REMOVAL]
    # A split needs four members, and would change the cluster of the other tests.
    del document["paths"][SPLIT]
    # The stateful phase would not see that this route creates a deleted memory again, so the route
    # has a run of its own.
    del document["paths"][f"{MEMORY}/put"]
    remove_segment_parameters(document)
    await add_backup_example(cluster, document)
    exit_code, _ = await run_schemathesis(cluster, tmp_path, document)
    assert exit_code == 0

    # Refusals alone would leave an operation's response schema unchecked.
    paths = document["paths"]
    operations = {f"{method.upper()} {path}" for path in paths for method in paths[path]}
    # A healthy cluster has no loss to accept.
    operations.remove("POST /v1/losses/accept")
    assert set((tmp_path / "successes.txt").read_text().splitlines()) == operations


async def test_post_form_of_put_conforms_to_the_document(cluster, tmp_path):
    document = await fetch_document(cluster)
    remove_segment_parameters(document)
    options = ["--include-operation-id=put_memory_by_post", "--phases=examples,coverage,fuzzing"]
    exit_code, _ = await run_schemathesis(cluster, tmp_path, document, *options)
    assert exit_code == 0
    assert set((tmp_path / "successes.txt").read_text().splitlines()) == {f"POST {MEMORY}/put"}


async def test_post_form_of_put_has_the_description_of_the_put(cluster):
    paths = (await fetch_document(cluster))["paths"]
    assert paths[f"{MEMORY}/put"]["post"] | {"operationId": "put_memory"} == paths[MEMORY]["put"]


async def test_membership_changes_conform_to_the_document(cluster):
    document = await fetch_document(cluster)
    with socket.create_server(("127.0.0.1", 0)) as silent_peer:
        address = f"127.0.0.1:{silent_peer.getsockname()[1]}"
        member = {"name": "r9", "region": "r9", "url": f"http://{address}", "peer_address": address}
        for method, template, path, body in [
            ("POST", MEMBERS, MEMBERS, member),
            ("GET", MEMBERS, MEMBERS, None),
            ("POST", REMOVAL, REMOVAL.format(name="r9"), {"name": "r9", "mode": "force"}),
        ]:
            status, receipt = await cluster.transport.send_request("r1-1", method, path, body)
            assert status == 200
            content = document["paths"][template][method.lower()]["responses"]["200"]["content"]
            schema = content["application/json"]["schema"]
            jsonschema.validate(receipt, {**schema, "components": document["components"]})


async def test_split_conforms_to_the_document(cluster, tmp_path):
    document = await fetch_document(cluster)
    operation = document["paths"][SPLIT]["post"]

    def validate_content(value, description):
        schema = description["content"]["application/json"]["schema"]
        jsonschema.validate(value, {**schema, "components": document["components"]})

    options = ClusterOptions(cluster.options.binary, 1, replicas_per_region=4, dimension=4)
    async with start_cluster(tmp_path, options) as parent:
        await parent.wait_until_connected()
        for body, expected_status in [
            ({"id": "s0", "boundary": "m"}, 404),
            ({"id": "s", "boundary": "m", "upper_members": ["r1-1"]}, 412),
            ({"id": "s", "boundary": "m", "upper_members": ["r1-1", "r1-2"]}, 200),
        ]:
            validate_content(body, operation["requestBody"])
            path = SPLIT.format(shard_id=body["id"])
            status, response = await parent.transport.send_request("r1-1", "POST", path, body)
            assert status == expected_status, response
            description = operation["responses"][str(status)]
            if reference := description.get("$ref"):
                description = document["components"]["responses"][reference.rsplit("/", 1)[1]]
            validate_content(response, description)


async def test_hooks_do_not_hide_a_wrong_document(cluster, tmp_path):
    document = await fetch_document(cluster)
    schemas = document["components"]["schemas"]
    schemas["ClusterAuditRequest"]["properties"]["bytes_per_second"]["minimum"] = 0
    schemas["CreateKeyRequest"]["properties"]["rate_limit"]["maximum"] = 5
    schemas["StatusResponse"]["required"].append("absent")
    pattern = "start_cluster_audit|create_key|get_status"
    options = [f"--include-operation-id-regex={pattern}", "--phases=coverage"]
    exit_code, output = await run_schemathesis(cluster, tmp_path, document, *options)
    assert exit_code == 1
    assert "Schema-valid request rejected" in output
    assert "Schema-violating request accepted" in output
    assert "is a required property" in output


async def test_manual_lists_every_route_and_error_code(cluster):
    def remove_parameter_names(text):
        return re.sub(r"\{\w+\}", "{}", text)

    document = await fetch_document(cluster)
    page = (Path(__file__).parents[2] / "docs/api.md").read_text()
    page = remove_parameter_names(page.replace(" A/", " /v1/assistants/{assistant}/"))
    routes = {
        remove_parameter_names(f"{method.upper()} {template}")
        for template, operations in document["paths"].items()
        for method in operations
    }
    assert set(re.findall(r"`([A-Z]+ /[^`]*)`", page)) == routes - {"GET /ui/{}"}
    codes = document["components"]["schemas"]["ErrorCode"]["enum"]
    assert set(re.findall(r"^\| \d{3} \| `(\w+)` \|", page, re.MULTILINE)) == set(codes)
