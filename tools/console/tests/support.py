import uuid
from urllib.parse import quote


async def write_batch(cluster, assistant, operations, replica="r1-1"):
    path = f"/v1/assistants/-/batch?assistant={quote(assistant, safe='')}"
    body, headers = {"operations": operations}, {"Idempotency-Key": str(uuid.uuid4())}

    async def is_acknowledged():
        status, response = await cluster.transport.send_request(
            replica, "POST", path, body, headers
        )
        assert status != 400, response
        return status == 200

    await cluster.wait_until("acknowledged write", is_acknowledged)


def build_put(memory_id, text, **metadata):
    return {"op": "put", "id": memory_id, "text": text, "metadata": metadata}


async def select_assistant(page, assistant):
    await page.get_by_role("link", name="Memories").click()
    await page.get_by_role("button", name=assistant, exact=True).click()


async def run_query(page, mode, text, filter_text=""):
    await page.get_by_label("Kind of query").select_option(label=mode)
    await page.get_by_label("Query", exact=True).fill(text)
    await page.get_by_label("Filter").fill(filter_text)
    await page.get_by_role("button", name="Search").click()
