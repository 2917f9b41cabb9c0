# Four validators, a witness for each, and a follower, on one Linux machine. docs/operate/containers.md explains it.
name: stepwise

x-job: &job
  image: stepwise
  pull_policy: never
  init: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  # A core dump would hold the private keys.
  ulimits: {nofile: 65536, core: 0}
  # Marks must outlast a container but never reach a disk, so they are kept in the host's memory.
  volumes: ["data:/var/lib/stepwise", "/dev/shm:/memory"]
  environment: {STEPWISE_MEMORY_DIR: /memory}

x-witness: &witness
  <<: *job
  restart: unless-stopped
  depends_on:
    setup: {condition: service_completed_successfully}

x-node: &node
  <<: *witness
  volumes: ["data:/var/lib/stepwise"]

services:
  # Writes the accounts, the keys and the homes, once.
  setup:
    <<: *job
    entrypoint: [sh, -euc]
    command:
      - |
        [ ! -e net ] || exit 0
        rm -rf new && mkdir new && cd new
        stepwise genesis generate --accounts 10000 --seed 1 --out genesis
        stepwise keys new --count 4 --out operators
        for i in 0 1 2 3; do stepwise node witness --home witness$$i --api 0.0.0.0:7700; done >witnesses.txt
        stepwise node init --genesis genesis --operators operators/public.txt --out homes \
          $$(sed -n 's/^witness key /--witness-key=/p' witnesses.txt) \
          --block-time 1s --notice-blocks 10 --api 0.0.0.0:7700 \
          --hosts validator0:7701,validator1:7701,validator2:7701,validator3:7701 \
          --witness http://witness0:7700,http://witness1:7700,http://witness2:7700,http://witness3:7700 >founded.txt
        mv homes/* . && rmdir homes
        for i in 0 1 2 3; do
          stepwise node seed --home node$$i --genesis genesis
          stepwise node witness --home witness$$i $$(sed -nE 's/^([0-9a-f]{64}) = .*/--validator=\1/p' node0/config.toml)
        done
        cd .. && mv new net

  witness0:
    <<: *witness
    hostname: witness0
    environment: {STEPWISE_HOME: net/witness0, STEPWISE_MEMORY_DIR: /memory}
  witness1:
    <<: *witness
    hostname: witness1
    environment: {STEPWISE_HOME: net/witness1, STEPWISE_MEMORY_DIR: /memory}
  witness2:
    <<: *witness
    hostname: witness2
    environment: {STEPWISE_HOME: net/witness2, STEPWISE_MEMORY_DIR: /memory}
  witness3:
    <<: *witness
    hostname: witness3
    environment: {STEPWISE_HOME: net/witness3, STEPWISE_MEMORY_DIR: /memory}

  validator0:
    <<: *node
    hostname: validator0
    environment: {STEPWISE_HOME: net/node0}
  validator1:
    <<: *node
    hostname: validator1
    environment: {STEPWISE_HOME: net/node1}
  validator2:
    <<: *node
    hostname: validator2
    environment: {STEPWISE_HOME: net/node2}
  validator3:
    <<: *node
    hostname: validator3
    environment: {STEPWISE_HOME: net/node3}

  # Gives the running validators their first marks, which starts the chain, and writes the follower's home, once.
  found:
    <<: *job
    depends_on: [validator0, validator1, validator2, validator3, witness0, witness1, witness2, witness3]
    entrypoint: [sh, -euc]
    command:
      - |
        cd net
        [ ! -e follower/config.toml ] || exit 0
        for url in http://validator0:7700 http://validator1:7700 http://validator2:7700 http://validator3:7700; do
          until stepwise deploy found --node $$url; do sleep 1; done
        done
        until stepwise node follow --home follower --api 0.0.0.0:7700 --chain-id "$$(sed -n 's/^chain //p' founded.txt)" \
          --upstream "http://:$$(cat node0/api.token)@validator0:7700" \
          --upstream "http://:$$(cat node1/api.token)@validator1:7700"; do sleep 1; done

  follower:
    <<: *node
    hostname: follower
    depends_on:
      found: {condition: service_completed_successfully}
    environment:
      STEPWISE_HOME: net/follower
      STEPWISE_STATEMENTS: "true"
      STEPWISE_TOKEN_FILE: net/follower/api.token
      STEPWISE_NODE: http://127.0.0.1:7700
    ports: ["127.0.0.1:7700:7700"]

volumes:
  data: {}
