#!/bin/sh
# Creates a query, sends two readings, and prints the one that matches.
#
#   examples/sags.sh [URL]
set -eu
url=${1:-http://127.0.0.1:7400}

curl -sS --fail-with-body --retry 5 "$url/v1/sql" -H 'Content-Type: text/plain' --data-binary '
  CREATE STREAM readings (meter_id BIGINT, feeder_id INT, kw DOUBLE, voltage DOUBLE);
  CREATE QUERY curl_sags AS SELECT meter_id, voltage FROM readings WHERE voltage < 207'

# The two Producer headers make a retry count once.
curl -sS --fail-with-body --retry 5 "$url/v1/streams/readings/records" -H 'Content-Type: text/csv' \
    -H "Producer-Id: curl-$$-$(date +%s)" -H 'Producer-Seq: 0' --data-binary @- <<END
meter_id,feeder_id,kw,voltage
1,17,2.5,230.1
2,17,3.1,198.4
END

# A subscription stays open, so this leaves it at the first line with rows. A notice of missing rows has "short" or "lost".
curl -sN --retry 5 "$url/v1/subscribe" -d '{"queries": [{"name": "curl_sags", "after": 0}]}' | sed -n '/"short":/p; /"lost":/p; /"rows"/{p;q;}'
