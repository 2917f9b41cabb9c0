-- For wrk: asks for random accounts from a file of "ID BALANCE" lines, and checks every answer.
local threads, requests, balances = {}, {}, {}

function setup(thread)
  table.insert(threads, thread)
  thread:set("seed", #threads)
end

function init(arguments)
  right, wrong = 0, 0
  math.randomseed(seed)
  for line in io.lines(arguments[1]) do
    local account, balance = line:match("(%S+) (%S+)")
    balances[account] = balance
    table.insert(requests, wrk.format("POST", nil, nil, '{"account":{"account":"' .. account .. '"}}'))
  end
end

function request()
  return requests[math.random(#requests)]
end

function response(status, _, body)
  local account, balance = body:sub(1, 400):match('"result":{"account":"(%w+)".-"balance":"(%d+)"')
  if status == 200 and account and balances[account] == balance then
    right = right + 1
  else
    wrong = wrong + 1
  end
end

function done(summary, latency)
  local right, wrong = 0, 0
  for _, thread in ipairs(threads) do
    right, wrong = right + thread:get("right"), wrong + thread:get("wrong")
  end
  print(right, wrong, summary.duration, summary.bytes, latency:percentile(99))
end
