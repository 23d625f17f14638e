# An error inside a response with status 200 counted as a stored object

**Found by** a model acting as tester (model-labelled), with a mock of S3.

**How it showed.** A mock answered one PUT with 200 and an error document. The backup succeeded without that file.

**Cause.** Only the status was read.

**Fix.** A PUT or DELETE whose response has a body is retried like status 500. A one-time backup also lists its files before it writes the manifest.

**Tests.** `test_error_in_a_response_with_status_200_is_retried`.

**Cost.** None.
