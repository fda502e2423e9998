module.exports = {
  async up(schema, types) {
    await schema.renameColumn('Suppliers', 'title', 'name');
    await schema.changeColumn('Suppliers', 'name', { type: types.STRING(100), allowNull: false });
    await schema.removeColumn('Suppliers', 'fax');
    await schema.addColumn('Suppliers', 'isActive', { type: types.BOOLEAN, allowNull: false, defaultValue: true });
    await schema.addColumn('Offers', 'status', { type: types.ENUM('open', 'closed'), defaultValue: 'open', after: 'price' });
    await schema.addColumn('Offers', 'reference', types.UUID);
    await schema.addIndex('Offers', ['status', 'price']);
    await schema.addConstraint('Offers', { type: 'unique', name: 'unique_reference', fields: ['reference'] });
    await schema.addConstraint('Offers', { type: 'check', name: 'positive_price', fields: ['price'], where: { price: { [types.Op.gt]: 0 } } });
  },
  async down(schema, types) {
    await schema.removeConstraint('Offers', 'unique_reference');
    await schema.removeIndex('Offers', ['status', 'price']);
    await schema.removeColumn('Offers', 'reference');
    await schema.removeColumn('Offers', 'status');
    await schema.removeColumn('Suppliers', 'isActive');
    await schema.addColumn('Suppliers', 'fax', types.STRING);
    await schema.changeColumn('Suppliers', 'name', { type: types.STRING(20), allowNull: false });
    await schema.renameColumn('Suppliers', 'name', 'title');
  },
};
