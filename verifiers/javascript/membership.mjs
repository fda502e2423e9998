import { createPublicKey, verify } from 'node:crypto';
import { concatenate, decodeHex, string, uvarint } from './encoding.mjs';
import { check, checkEqual } from './errors.mjs';
import { computeHash, Domain } from './merkle.mjs';
import { Genesis, Proposal } from './structures.mjs';

function checkName(name) {
  check(/^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$/.test(name), `invalid name ${JSON.stringify(name)}`);
}

function checkSignerIds(name, ids, minimumCount) {
  check(ids.length >= minimumCount, `${name}: expected at least ${minimumCount}, actual ${ids.length}`);
  check(ids.every((id, index) => index === 0 || ids[index - 1] < id), `${name}: IDs ${ids} are not strictly ascending`);
}

/** The parties and nodes that result from a genesis file and a document's `key_changes`. */
export class Membership {
  epoch = 1n;
  #formatVersion;
  #sequence = 0n;
  #lastPartyId = 0n;
  #previousHash;
  #signingIds; // By epoch minus 1.
  #limits;
  #parties = new Map(); // Party ID to { adminKey, sequence }.
  partyNames = new Map(); // By party ID, also of removed parties.
  #nodes = new Map(); // Node ID to Node.
  #usedNodeIds = new Set();

  constructor(genesis, keyChanges = []) {
    this.networkId = computeHash(Domain.genesis, Genesis.encode(genesis));
    this.#previousHash = this.networkId;
    this.hash = this.networkId;
    this.#signingIds = [this.networkId];
    this.#formatVersion = genesis.version;
    this.#limits = genesis.limits;
    genesis.parties.forEach((party) => this.#admitParty(party));
    this.#replaceNodes(0n, genesis.log_nodes);
    this.#checkBounds();
    keyChanges.forEach((change) => this.applyChange(change));
  }

  /** Applies those of `keyChanges` whose sequence this membership has not reached. */
  applyNewerChanges(keyChanges = []) {
    for (const change of keyChanges) {
      const nodeChange = change.action.set_party_nodes;
      const sequence = nodeChange ? this.#parties.get(nodeChange.party)?.sequence : this.#sequence;
      if (sequence !== undefined && change.sequence > sequence) this.applyChange(change);
    }
  }

  applyChange(change) {
    this.#acceptProposal(change);
    this.#applyAction(change.action);
    this.#checkBounds();
  }

  get quorum() {
    const { quorum_numerator: numerator, quorum_denominator: denominator } = this.#limits;
    return (BigInt(this.#parties.size) * numerator + denominator - 1n) / denominator;
  }

  get majority() {
    return Math.floor(this.#listNodes(0n).length / 2) + 1;
  }

  /** Returns the signed bytes for the context `vinterdb/1/${purpose}`. */
  encodeMessage(purpose, epoch, ...payload) {
    const context = string.encode(`vinterdb/1/${purpose}`);
    const signingId = this.#signingIds.findLast((_, index) => index < epoch) ?? this.networkId;
    return concatenate(context, decodeHex(signingId), uvarint.encode(epoch), ...payload);
  }

  /** Verifies that at least `minimumCount` distinct nodes with `role` signed `message`, and returns those nodes. */
  verifyNodeSignatures(role, message, signatures, minimumCount) {
    checkSignerIds(`${role} signatures`, signatures.map(({ node }) => node), minimumCount);
    return signatures.map(({ node: nodeId, signature }) => {
      const node = this.#nodes.get(nodeId);
      checkEqual(`role of node=${nodeId}`, role, node?.role);
      verifySignature(node.public_key, message, signature, `${role} node=${nodeId}`);
      return node;
    });
  }

  /** Verifies the approvals of `change` and advances the sequence that it belongs to. */
  #acceptProposal(change) {
    checkEqual('epoch of a key change', this.epoch, change.epoch);
    const proposalHash = computeHash(Domain.proposal, Proposal.encode(change));
    this.hash = computeHash(Domain.membership, decodeHex(this.hash), decodeHex(proposalHash));
    const approverIds = change.approvals.map(({ party }) => party);
    const nodeChange = change.action.set_party_nodes;
    if (nodeChange) {
      const party = this.#getParty(nodeChange.party);
      checkEqual('approvers of set_party_nodes', String(nodeChange.party), approverIds.join());
      checkEqual('previous_hash of set_party_nodes', this.networkId, change.previous_hash);
      check(change.sequence > party.sequence, `sequence=${change.sequence} does not exceed ${party.sequence}`);
      party.sequence = change.sequence;
    } else {
      checkSignerIds('approvals', approverIds, this.quorum);
      checkEqual('sequence of a key change', this.#sequence + 1n, change.sequence);
      checkEqual('previous_hash of a key change', this.#previousHash, change.previous_hash);
      this.#sequence = change.sequence;
      this.#previousHash = proposalHash;
    }
    const message = this.encodeMessage('proposal', change.epoch, decodeHex(proposalHash));
    for (const { party, signature } of change.approvals) {
      verifySignature(this.#getParty(party).adminKey, message, signature, `party=${party}`);
    }
  }

  #applyAction(action) {
    const [[name, value]] = Object.entries(action);
    switch (name) {
      case 'admit_party':
        this.#admitParty(value);
        break;
      case 'remove_party':
        check(this.#parties.delete(value), `party=${value} is not a member`);
        this.#replaceNodes(value, []);
        break;
      case 'set_admin_key':
        this.#getParty(value.party).adminKey = value.admin_key;
        break;
      case 'set_party_nodes':
        this.#replaceNodes(value.party, value.nodes);
        break;
      case 'replace_log_node':
        checkEqual(`role of removed node=${value.removed}`, 'log', this.#nodes.get(value.removed)?.role);
        check(this.#formatVersion < 4n || this.#listNodes(0n).length > 1, `node=${value.removed} is the only log node`);
        this.#nodes.delete(value.removed);
        this.#replaceNodes(0n, [...this.#listNodes(0n), value.added]);
        break;
      case 'set_limits':
        this.#limits = value;
        break;
      case 'activate_format':
        check(value > this.#formatVersion, `format version=${value} does not exceed ${this.#formatVersion}`);
        this.#formatVersion = value;
        break;
      case 'recover_fork':
      case 'change_branch':
        checkEqual('action of a new branch', this.#formatVersion >= 4n ? 'change_branch' : 'recover_fork', name);
        this.#signingIds.push(name === 'change_branch' ? this.#previousHash : this.networkId);
        this.#replaceNodes(0n, value.log_nodes);
        this.epoch++;
        break;
    }
  }

  #getParty(partyId) {
    check(this.#parties.has(partyId), `party=${partyId} is not a member`);
    return this.#parties.get(partyId);
  }

  #listNodes(partyId) {
    return [...this.#nodes.values()].filter((node) => node.party === partyId);
  }

  #admitParty(party) {
    checkName(party.name);
    check(party.id > this.#lastPartyId, `party ID ${party.id} does not exceed ${this.#lastPartyId}`);
    this.#lastPartyId = party.id;
    this.partyNames.set(party.id, party.name);
    this.#parties.set(party.id, { adminKey: party.admin_key, sequence: 0n });
    this.#replaceNodes(party.id, party.nodes);
  }

  /** Replaces all nodes of `partyId`, which is 0 for the log nodes. */
  #replaceNodes(partyId, nodes = []) {
    check(nodes.length <= 16, `party=${partyId}: expected at most 16 nodes, actual ${nodes.length}`);
    const allowedRoles = partyId === 0n ? ['log'] : ['replica', 'verifier'];
    const previousRoles = new Map(this.#listNodes(partyId).map((node) => [node.id, node.role]));
    for (const nodeId of previousRoles.keys()) this.#nodes.delete(nodeId);
    for (const node of nodes) {
      checkName(node.name);
      checkEqual(`party of node=${node.id}`, partyId, node.party);
      check(allowedRoles.includes(node.role), `node=${node.id}: expected the role ${allowedRoles.join(' or ')}`);
      const isOwnId = partyId !== 0n && node.id >> 12n === 256n + partyId && node.id < 1n << 32n;
      check(isOwnId || (1n <= node.id && node.id <= 1n << 20n), `node ID ${node.id} is outside [1, 2^20] and its party's range`);
      const isRetained = previousRoles.get(node.id) === node.role && !this.#nodes.has(node.id);
      check(isRetained || !this.#usedNodeIds.has(node.id), `node ID ${node.id} is already used`);
      this.#usedNodeIds.add(node.id);
      this.#nodes.set(node.id, node);
    }
  }

  #checkBounds() {
    const partyCount = this.#parties.size;
    const logNodeCount = this.#listNodes(0n).length;
    const { quorum_numerator: numerator, quorum_denominator: denominator } = this.#limits;
    check(1 <= partyCount && partyCount <= 1024, `party count ${partyCount} is outside [1, 1024]`);
    check(1 <= logNodeCount && logNodeCount <= 9, `log node count ${logNodeCount} is outside [1, 9]`);
    check(
      denominator < 2n * numerator && numerator <= denominator,
      `quorum fraction ${numerator}/${denominator} is outside (1/2, 1]`,
    );
  }
}

function verifySignature(publicKey, message, signature, signerName) {
  const key = { kty: 'OKP', crv: 'Ed25519', x: decodeHex(publicKey).toString('base64url') };
  const isValid = verify(null, message, createPublicKey({ key, format: 'jwk' }), decodeHex(signature));
  check(isValid, `signature of ${signerName} does not match key=${publicKey}`);
}
