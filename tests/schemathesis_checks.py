"""A check that schemathesis loads, for the one route that may answer bad input with 202."""

import json

import schemathesis


@schemathesis.check
def no_generated_transaction_is_taken(context, response, case):
    """None is properly signed, so a 202 must answer an array, with a problem for each element."""
    if case.operation.path != "/v1/transactions" or response.status_code != 202:
        return
    sent, answers = json.loads(response.request.body), response.json()
    assert isinstance(sent, list) and isinstance(answers, list), "only an array may get 202"
    assert len(answers) == len(sent), "an element has no answer"
    assert all(answer.get("status", 0) >= 400 for answer in answers), "an element was taken"
