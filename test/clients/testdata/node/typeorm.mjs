// Synchronizes a schema with TypeORM, which must then find no difference.
import assert from 'node:assert/strict';
import { DataSource, EntitySchema } from 'typeorm';
import config from './config.js';

const id = { type: 'int', primary: true, generated: true };
const supplier = new EntitySchema({ name: 'supplier', columns: { id, name: { type: 'varchar', length: 40, unique: true, comment: 'shown' } } });
const offer = new EntitySchema({
  name: 'offer',
  columns: {
    id,
    price: { type: 'decimal', precision: 8, scale: 2, default: 1.5 },
    state: { type: 'enum', enum: ['open', 'closed'], default: 'open' },
    isSold: { type: Boolean, default: false },
    details: { type: 'json', nullable: true },
    created: { type: 'datetime', createDate: true },
    changed: { type: 'datetime', updateDate: true },
  },
  relations: { supplier: { type: 'many-to-one', target: 'supplier', cascade: true, onDelete: 'CASCADE' } },
  indices: [{ columns: ['state', 'price'] }],
});

const source = await new DataSource({ ...config, type: 'mysql', entities: [supplier, offer], synchronize: true }).initialize();
assert.deepEqual((await source.driver.createSchemaBuilder().log()).upQueries, []);
const offers = source.getRepository(offer);
await offers.save({ supplier: { name: 'birch' }, details: { port: 'Oslo' } });
const [found] = await offers.find({ relations: { supplier: true }, take: 1 });
assert.deepEqual([found.supplier.name, found.price, found.isSold, found.details], ['birch', '1.50', false, { port: 'Oslo' }]);
await source.destroy();
